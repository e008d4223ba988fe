# A restart of Kannel loses the texts that it is retrying

- **Found by** a review of the documents' limits. It is open.
- **It shows** so, with real Kannel: A text comes while the cloudlet is down, and Kannel restarts before the cloudlet is back. The text never arrives. Its sender has had no receipt.
- **Cause:** Kannel takes a text out of its spool as it begins the first request, and retries from memory. The cloudlet sees the same as if nobody had texted.
- **A failed attempt,** "Try having Kannel run curl, so that a text stays in its spool", did keep the text through a restart. But Kannel can pass a command nothing except on a shell's command line. So `ps` showed the secret, the caller's number and the words to every user of the machine, and strangers' words reached a shell. It was reverted.
- **Fix:** With `bearerbox` in its settings, the cloudlet speaks the protocol between Kannel's boxes, in place of the `smsbox`, and acknowledges a text only once it is saved. An earlier choice had ruled that out as no public interface. But it is three kinds of message, and a layout that does not match is refused whole, which leaves the texts on Kannel's disk. No password or text is in an address any more.
- **Cost:** About 300 lines, which only Kannel 1.4.5 has been tried against. Settings of earlier releases go on using the `smsbox`, with its loss, until they are changed.
- **Test:** `sms.TestATextOutlastsACrashOfKannelWhileTheCloudletIsDown`, with real Kannel and its fake SMSC.
