# The state case, and power cuts, on separate machines

## The questions

1. **What is the state case's delay on real processes?** On 32 cores, 1,000 cloudlets all work in the same second after a cut, so [their delay measures the queue for the cores](../docs/scale.md).
   Virtual time has no CPU at all, and so cannot say whether a hub of 4 cores learns 64 districts in time. Only more machines can give each hub its own 4 cores, and the cloudlets enough.
   The smallest cluster for that is three hubs of 4 cores, and ten machines of 8 cores with 100 cloudlets each.
2. **Do the new formats keep every receipt, ranking and decision through real power cuts?** A killed process keeps what it had not synced, and the one test that drops unsynced writes covers a lone cloudlet.
   That needs a machine for each node that loses power apart: three hubs, five cloudlets and a client.
