# An original whose clone takes its link

## The problem

A hub knew a clone when one process said Hello again after another had. That took two handshakes and two Hellos, and the simulator showed two ways in which it failed.

- In five-minute epochs the original noticed its lost link only at its next keep-alive, up to 25 s later, where 10 s are promised. The real torture's short epochs had hidden that.
- A clone inherits the record of what its link has spent, and forfeits the original's lease of 3,000 bytes on top. On a budget of 12,000 it could not pay for a hello, or else not for its Hello. The original went on being counted, for more than an epoch.

## Options

The figures are the seeds, of 1 to 12, in which `crest-bench whole --hubs 1 --faults clone` counts a cloned cloudlet.

| Option | Outcome |
|---|---|
| Tell the old address as the new link opens ("Tell a displaced cloudlet at once, so that a clone shows") | The original was back in 3 s. On a slow link that can be before the clone has said which process it is, and then the hub learns nothing. |
| Tell it once the rounds have the clone's first message | Ends the first failure, and not the second: 9 seeds. The first guess was that the notice had caused those, but nearly as many failed without it. |
| Name the process in the hello | Not built. A hello can be replayed, or held up in a stall, so one from before a restart would pass for a clone. |
| Name it in the first sealed packet | Not built. It is sound, but the original must still pay for a second handshake, and the hub for a second welcome. |
| **Probe the displaced session, and keep room for one handshake** | Chosen: no seed. |

## Why an answer is proof

A process drops its session before it proves another. Let the old session be heard before the new one's handshake began, and let it answer a probe that left after the new one's proof. Then it lived throughout, and one process cannot have held both.
The first condition keeps out a proof that was held up on its way, which would make a cloudlet the clone of its own earlier session. A probe costs the hub 48 bytes, three times, whenever a link moves to another address. No message changed, so it also finds a clone of an earlier release.

## Room for one handshake

A sixteenth of each budget was already kept for acknowledgements, but a forfeited lease wiped it out. A cloudlet's lease now shrinks as its budget runs out, to what the ranking could still spend and 160 bytes. A process that has yet to link may use that sixteenth for its hellos.
The price is one sync for each packet while a link is full. The ranking's share is unchanged, and no budget is exceeded: original and clone together stay within one.

A clone that is cut off, or whose original has just used the reserve for a restart of its own, is still found only once it can call. Hellos that alternate still show a clone whose original has no link.

## A clone that cannot afford a word

Seed 60 of the simulator, at dcdc55e2, counted a cloudlet whose clone had run for 72 s. Its budget was 12,000 bytes. It had lately linked to a stand-in, so it refused the leader's claims, and the leader's grace was spent.
The cloudlet restarted, forfeited its lease, got no welcome, and spent its reserve on hellos. The clone copied that record, and never sent a byte.

*Tried and reverted* (0db8a4c5, "Keep room for a welcome while a cloudlet refuses the leader's claims"): the welcome came, but the leader had 72 bytes left for the link. The cloudlet spent its reserve on probes instead, and the seed failed as before.
The wrong conclusion was that nothing could be done within the budget, and a change to the judge was proposed and turned down. The spent state was the product's own doing, in three ways:

| Cause | Change |
|---|---|
| A leader whose claims are refused had one grace for a whole epoch | It turns some of that into an earlier leader's, at the same threefold price, for a welcome or a probe of a displaced session. The bound is that for any number of leaders. |
| A cloudlet's probes of a silent hub could take its whole reserve | They leave the reserve alone. |
| A crash forfeited all but the reserve | It forfeits at most half of what is left. |

The three were tried only together. The third broke `TestNoWindowExceedsTheLimitThroughTakeovers`, with 13,000 bytes of 12,000: a record with a smaller lease could take effect while the larger was still being spent. A lease that shrinks now holds at once.

A second design was built beside that one (ca7ff69b, reverted): while claims are refused, each end keeps 480 bytes for handshakes. Seed 60 then passed too, and the restarted cloudlet linked in 1.2 s, where it had taken two minutes. But the link's own test of the bug still failed, and a refused leader lost a third of its bytes for the ranking.
