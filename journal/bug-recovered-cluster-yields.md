# Hubs that return after a recovery stop it, or lead beside it

- **Found by** a model tester, with `recovered_cluster_yields`. It is open.
- **Steps:** Stop three hubs, and recover h0. Run h1 and h2 for ten epochs, and kill them. Start h0, which leads. Then either start h1 alone, or add two hubs, let one of those lead, and start h1 and h2.
- **It showed** so: In the first case, h0 gave up its recovery, and no hub was ready 45 s later. That came with "End a second cluster once the two meet". In the second, two ready leaders published different first revisions of one epoch, and one listed no call.
- **Cause,** from the code: `consensus.watchShutOut` yields to a hub that has served more, even if that hub has no majority now. Only the leader asks the shut-out hubs, and those refuse the key of a hub that was added since.
- **Test:** None yet.
