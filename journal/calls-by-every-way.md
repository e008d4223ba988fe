# The same conversations by every way

`outage.TestConversationsGiveTheSameRowsByEveryWay` runs real programs. Ten seeded conversations of three messages go by link, across kills of the cloudlet, by SMS with each text sent twice, by a growing import across kills of the hub, across a cut, and by three bundles.
Each message must reach a row. The rows with an address must agree in state, texts, reasons and all-clear, also after the carried site's link returns. Only a last word of rescue may mark a row.

One difference is allowed. By SMS, a relative's plea also has a row without an address, since the sender's own number is no sign of one household. A contact that was typed twice is one.
`alarm.TestConversationsEndAlikeByLinkRestartCutAndCarrier` adds gaps of up to 30 hours, which real programs cannot wait for.

The rule of kin costs the link one flag on a bare address that says "we", and two on a correction. A repeat that travels as a count costs about a byte more.

`alarm.BenchmarkDaily` gives the cost in bytes, before a link's coding. At 2a105fa, half an hour sent 227,770 messages of 139.1 bytes each. With these fixes it sent 198,501 of 138.0, since the reader makes fewer calls. A crowd's witness takes 8.4 bytes in both.
