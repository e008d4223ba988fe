# Difficult networks

## The problem

At e62e221 a cloudlet never linked, or sent no photos, when its NAT's mapping died, its hub had two addresses, DNS was down, only IPv6 worked, the MTU was
1,200 or less, or UDP was blocked. Its status said "ok" for four minutes after the hub had died.

One search now covers them. It begins when an answer is 0.4 s overdue, and widens as it lasts: every address, then new ports and lookups, then TCP.
`paths_test.go` runs it on a simulated network and a budget of 12,000 bytes, and `kernel_test.go` on real sockets in network namespaces.

## MTU

| Option | Cost |
|---|---|
| Probe for the MTU, as QUIC does | 6 KB each way |
| Always 576 | Headers take 13% of a photo |
| **Always 1,000, and 576 once a large packet is lost twice while later ones arrive** | Headers take 7%, against 6% before. A preview takes 2.6 s at an MTU of 1,000, and the first takes 17 s at 800 or 576. |

A segment that is too large is sent again in two pieces, by the erasure code's own format, so the connection goes on. Smaller packets at first cut a push of 870 to 1,100 bytes in two, and a property test
found that it no longer outlasted three losses. A coded segment need not fit one packet, so it may still have 1,200 bytes.

## TCP

The same datagrams travel over TCP with a length in front. The hard part is the budget, since the kernel acknowledges and resends by itself.

The first version charged the kernel's resends and bare acknowledgements after the fact, from `TCP_INFO`, out of a margin. A test that watches the device found 12,069 bytes in an epoch of 12,000. By reading, frames had been charged, waited in the
kernel through an outage, and left in a later window. What waits there is now bounded, and is charged again if it leaves late. The busiest epoch of twelve runs then had 11,317 bytes. 
That test could not lose packets, and the margin did not hold under loss. Through a device with delay, 8,000 bytes that were all lost and then resent took 15,679 to 17,634 bytes of 12,000, in three runs:
the kernel resent more between two looks than the whole margin. Now the lanes wait while the kernel holds two fifths of the margin, and the same test takes 8,504 to 9,147. The price is one full packet a round trip on a budget
of 12,000, and about 170 kbps at 600 ms on a large one, by calculation. A smaller budget's margin holds no full packet, so it gets no TCP. A TCP stack in the process would also cover a frozen process, but needs raw sockets.

A deployed hub has one port number for its API and its links, so at first the fallback could not listen. The two now share the port, by the first byte of a connection.

## Names

Lookups run in the background, and never hold up a hello. The last answers are kept on disk, and so is the last address that worked, since a captive portal's answer would otherwise replace it.

## A dead hub

An answer to every keep-alive would cost about 950 bytes in five minutes, by their sizes. An answer to every third costs 190 more than to every sixth, and shows a dead hub within 80 s.

A first version counted any packet from the hub as an answer. A cloudlet whose own packets went nowhere then never searched, since the hub kept probing it.
