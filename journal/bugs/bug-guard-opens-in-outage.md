# The uplink's strangers could report during an outage

- **Found by** model testers of the clients and the core.
- **It showed** so: With no route to the hubs, or the Wi-Fi down, a neighbour on the uplink got 201.
- **Cause:** The uplink was found anew from the present routes, and none meant that all were local.
- **Fix:** The last uplink is kept on disk, and the phones' ports in memory. The default route stands in for an unknown one, and under a tunnel.
- **Tests:** `lan.TestTheUplinkStaysShutWhileARouteOrTheWiFiIsDown`.
- **Cost:** If a second network is unplugged for good, phones on the uplink's are refused until a restart. A restart while the Wi-Fi is down opens the uplink until it is up.
