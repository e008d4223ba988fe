# A restart of Kannel loses the texts that it is retrying

- **Found by** a review of the documents' limits (K20). It is open.
- **It shows** so, with real Kannel: A text comes while the cloudlet is down, and Kannel restarts before the cloudlet is back. The text never arrives. Its sender has had no receipt.
- **Cause:** Kannel takes a text out of its spool as it begins the first request, and retries from memory. The cloudlet sees the same as if nobody had texted.
- **A failed attempt,** "Try having Kannel run curl, so that a text stays in its spool", did keep the text through a restart. But Kannel can pass a command nothing except on a shell's command line. So `ps` showed the secret, the caller's number and the words to every user of the machine, and strangers' words reached a shell. It was reverted.
- **Not tried:** Speaking the protocol between Kannel's boxes, in place of its `smsbox`.
- **Test:** `sms.TestKannelKeepsOnDiskATextThatItIsRetrying`, marked as open.
