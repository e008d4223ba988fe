# A removed hub could be recovered beside the running majority

- **Found by** a model tester, with `removed_hub_recovers_beside_majority`. It is open, and has no Go test.
- **Steps:** Run three hubs and two cloudlets, each from its own file. Kill h0 and p1, and run `crest hubs remove h0`. Start h0, which finds no leader, and stop it. Run `crest hubs recover --config` there, and start h0. Start p1, and send it a call.
- **It showed** so: `recover` succeeded although h1 and h2 ran, and two hubs were fresh leaders, in all three runs. In one of the two runs that sent the call, only h0 got it, and the majority still lacked it 30 s after h0 was turned off. Without the removal, `recover` refuses.
- **Cause,** from the code and h0's log: The running hubs reject h0's certificate, and `consensus.Answering` takes any error for silence. They do not call a removed hub, so the check for strangers sees none. Nothing tells h0 that it was removed.
