# Gas leaks on two far streets share a row

This bug is open.

- **Found by** a model tester, with `leaks_on_far_streets_fuse`, on separate processes.
- **Steps:** Pin 150 reports of a gas leak along each of two parallel streets, 2.5 km long and 800 m apart. Each report names its own street.
- **It shows** so: There is one row, titled by one street. There are two at 1,500 m, and there were two at d2f32024.
- **Cause:** `joinAlongside` in `learn/area.go` heeds neither the kind nor the names.
- **Test:** `events.TestGasLeaksOnTwoFarStreetsAreTwoRows`, marked as open.
