# An original whose clone takes its link

The hub knows a clone when the original calls again after it. The simulator showed that in five-minute epochs the original noticed its lost link only at its next keep-alive, up to 25 s later, where 10 s are promised. The real torture's short epochs had hidden that.

| Option | Outcome |
|---|---|
| Tell the old address as the new link opens ("Tell a displaced cloudlet at once, so that a clone shows") | The original was back in 3 s. On a slow link that can be before the clone has said which process it is, and then the hub learns nothing. |
| Tell it once the rounds have the clone's first message | Chosen. It costs 38 bytes when a link moves to another address. |

Only a link older than two keep-alives is told, so two machines do not displace each other in a loop.

Seeds 1 to 12 of `crest-bench whole --hubs 1 --faults clone` then failed eight times, and the first guess was that the notice had caused it. Without it, seven fail. That is another bug, `clone-on-a-full-link`: the clone inherits a spent budget, links, and cannot pay for its first message before it is displaced. The original goes on being counted, for more than an epoch. Naming the process in the handshake would end that, and is not tried.
