# SMS, KML and Cursor on Target

## SMS

**Problem.** A phone without data could not report, and a caller never heard back.

| Option | Verdict |
|---|---|
| A bridge process with a spool of its own | A second disk format and service, and the same loss when the bridge is down |
| Speaking Kannel's internal protocol to `bearerbox` | Nothing could be lost, since the cloudlet would acknowledge last. But the protocol is no public interface |
| **A handler in the cloudlet, and the gateway's own retries** | Chosen |

An earlier trial saw Kannel 1.4.5 answer a 503 with an apology to the sender, and drop the message. With `http-request-retry` it sends it again under the same ID, after a 503 and after a 502 from a dead cloudlet's proxy.
The test runs the shipped `kannel.conf`, loses two replies, kills the cloudlet, cuts the link, kills the leading hub and refuses two answers.
That `smsbox` keeps its retries only in memory is from memory of its source, and was not tried.

The obvious reporter was `sms:` and the number. Then anyone on the cloudlet's Wi-Fi who knew a number could send that person's all-clear, so it is a keyed hash.
Receipts are limited to one in 10 minutes, since a phone that replies by itself would otherwise talk to the cloudlet for ever.

The first test stopped `smsbox` to refuse answers. That made its outcome depend on the moment of the restart, so a proxy refuses them now.

## Map feeds

Both formats are written from one list of markers. Each marker repeats how complete its ranking is, since a map may show one alone.

KML is checked with `xmllint` against the OGC's schema, which the MIT-licensed go-kml module ships. Its imports of Atom and xAL are left open, as crest writes neither.
MITRE's schema for Cursor on Target could be read in ATAK's repository, but not fetched: the module proxy refused the one Go module that was thought to have it. So that test holds each line to a pattern written from the schema, and no validator has seen the feed.

Once, by hand, on a cluster with its leader killed and a link cut, GDAL 3.6's `ogrinfo` read both KML feeds, and the npm package @tak-ps/node-cot 12.23 read every line of both others.
That showed that a call without a position, as most text messages are, was on no map. It now stands at its cloudlet, named "POSITION UNKNOWN".

Calls are plain spots. TAK's emergency type was rejected, since it alarms every device, and the demo alone has 800 open calls.
