# Admitted limits, held against the promises

The limits that the documents admitted were checked against the promises, by reading the code. One broke a promise.

| Limit | Verdict |
|---|---|
| A cut is right only to 1 s, and unequal delays shift it | No fix. Two machines that only exchange messages cannot tell which way took longer, so their clocks agree to half a round trip at best. Exactness does not rest on it: a ranking names each cut, and a cut never moves. |
| Reports of a boot that never heard a hub count in a later epoch | They count, once. Nothing that the cloudlet can trust [dates them](bugs/bug-reboots-reopen-resolved.md). |
| `crest verify` skips an earlier release's steps, and those whose reports are gone | It promises exit 0 only if all were checked, and exits with 1 and names what it skipped. Lost reports cannot be counted again. The torture's judge shares no code with the hub. |
| A hub exits when a leader's snapshot contradicts its log | A bug, since a peer's fault ended a node. [Fixed](bugs/bug-contradicted-log-ends-hub.md). |
| A hub exits when a write fails | Its own disk's fault. After a failed sync the kernel may have dropped the pages, so only opening the file again shows what it holds. `crest up` and systemd start it again. |
| Hubs wait for a third, or for the operator, after two faults | One is promised. With a disk lost and another hub down, the two that are left cannot tell whether the third holds a confirmed decision, so going on could lose it. |
| Decisions on calls get 503 while their index is derived again | It costs time only. New calls are shown, the counts say `partial`, and a decision on a row that may yet gain older words could close those unseen. |
| The ledger, reports and photos are never pruned | Revisions and receipts are promised for ever. Nodes warn as a disk fills, and a cloudlet refuses photos before reports. systemd rotates an installed node's log. |
| A starved hub loses the lead, or publishes late | Such rankings are partial and say so. [scale.md](../docs/benchmark.md#on-several-machines) gives the cores that a hub needs. |
| Phones on the uplink's interface are refused if there is a second network | The routes are the same as those of a station with phones on the second network and strangers on the uplink. Nothing is confirmed and lost: the sender and the status give the remedy. |
| A viewer can read names, described houses and photos | Contacts, senders, house numbers and exact positions are promised, and [are taken out](bugs/bug-viewer-reads-house-number.md). No rule can find every name in free text, so a viewer must be trusted. |
| The form is plain HTTP; certificates never expire; a backup holds texts | None is promised otherwise. Phones trust only a public certificate, an expiry would let a wrong clock stop the hubs, and `crest reissue` replaces a stolen key. |
