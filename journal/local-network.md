# Which senders are local

## Problem

Intake needs no token, and listened on every interface. Whoever shared the mesh or the satellite provider's network could
vote at every cloudlet, and spend its uplink. One settings file must still fit any machine, unedited.

## Options

These were judged by reasoning; only the last was built.

| Rule | Fails when |
|---|---|
| Listen on the Wi-Fi's address | Nobody knows it when the cloudlet is enrolled, and it may come up after the cloudlet does |
| Private addresses only | Meshes are private too, and phones on IPv6 are not |
| Neighbours only | Mesh nodes are neighbours, and phones behind a routed access point are not |
| Nobody on the interface that leads to the hubs | A small site has one interface, with its phones beside the terminal |
| That, unless it is the only one; and neighbours or private addresses only (chosen) | See below |

A sender is judged by the route back to it, not by the address that it called: Linux answers for any of its addresses on
any interface. Connecting a UDP socket gives that route without sending a packet, or parsing a routing table. A verdict is kept for 10 s.

The uplink is found from the hubs' addresses rather than the default route, which on a mesh may not exist. Their names are
looked up until they answer once, and never again, as lookups cross the uplink outside its budget.

## Where it is wrong

With one interface, or before any hub's name has resolved, strangers with private addresses get in. The first draft refused
those who were not neighbours, which would have closed a station in a container or behind a routed access point altogether.
A refused report is worse than a false one, which commanders can see and mute.

With phones on the uplink's interface and a second network for something else, such as a cable to the mirror, the phones are
refused. They are told why, and the status warns. `"local"` settles both cases.

## TLS

It is offered on a second port, and off by default. A phone's sign-in browser needs plain HTTP to find the page, and a certificate from
the cluster's own authority would put a security warning between a frightened person and the form.
