# A small handshake, and coming back

## The problem

A budget may be 12,000 bytes an epoch, handshakes included. quic-go has no setting for its first
probe timeout: it is 200 ms until a round trip has been measured, and an RTT restored from a token
does not change it. On a link of 512 kbps and 600 ms, with X25519 alone and minimal certificates, its
own counters showed 8,545 bytes written by the client and 3,706 by the server for one handshake.

The hub also has to charge its reply to a cloudlet before TLS has said who is calling.

## The design

Each connection has its own QUIC transport on a virtual socket. That socket keeps the three
datagrams that a handshake needs and drops the other long-header ones; the link resends the three
on a timer that suits satellites. The client's second datagram loses its padded Initial packet,
which takes it from 1,237 to 372 bytes.

Every datagram starts with a session ID that names the cloudlet, and a call is signed. The hub thus
charges each byte before sending it, and never answers a stranger. QUIC sees one fixed address, so
a NAT's rebinding costs no path validation, and connection IDs are empty.

A transport for each connection costs the hub 45 KB of heap and stack and five goroutines, measured
with 1,000 idle links. All 1,000 connected within 1.9 s of virtual time.

| 20 kbps, 600 ms, no loss; IP bytes of the first 13 s, three clock readings included | Up | Down |
|---|---|---|
| First version (54bd1e8) | 2,041 | 2,973 |
| Empty connection IDs | 1,904 | 2,873 |
| The hub's answer sent once; a dropped resend had been waking its sender | 1,904 | 1,636 |
| With a round trip measured for QUIC (below) | 2,426 | 2,230 |

It takes 3.1 s on that link.

## What failed

Dropping QUIC's resends has a cost that was not foreseen. quic-go declares a packet lost when it
probes, so the acknowledgement of the call gives the client no round trip, and its first photo
packets were each sent several times. The client now sends an empty QUIC datagram to get a
measurement. Doing that at the first photo saved the bytes on links that send none, but made that
photo take 3.8 s against 2.0 s for later ones. It is now done on connecting, from the photo budget.

## Coming back

- A call is 1,301 bytes. After two unanswered calls a cloudlet knocks instead, with 37 bytes, and
  the hub's signed reset doubles as the answer.
- Most keep-alives go one way. An idle link costs 660 bytes up and 201 down in 5 minutes.
- With resets sent only in reply to keep-alives, a cloudlet on 5-minute epochs came back 18.5 s
  after a hub restart, and the worst case is over 25 s. The hub now keeps an unsynced list of
  sessions and addresses, and resets them as it starts: 2.2 s.
- Real processes at 256 kbps, 600 ms, 2% loss and 1 s epochs: a message arrived 0.4 s after a
  SIGSTOP of 5 s ended, and 3.2 s after one of 35 s, which needs a new handshake.
