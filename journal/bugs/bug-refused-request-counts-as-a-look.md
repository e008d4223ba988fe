# A refused request lets a closing pass over an unseen message

- **Found by** a model tester, with `refused_request_counts_as_a_look`, on separate processes.
- **Steps:** Cut one of three hubs off. A caller texts "We are safe now" on its side, and "The water is at our necks now" on the other. Read the row at the cut-off hub. Ask another hub for the list with that `since`, which gets 410, and close the call there with the version that you read.
- **It shows** so: The call is closed, as at d2f32024. A decision that gets 400 does the same as the 410. Without a refused request, the closing gets 409.
- **Cause:** `hub/hearsay.go` notes that a token has looked, whatever the status of the reply.
- **Test:** `hub.TestARefusedRequestCountsAsNoLook`, marked as open.
- **Fix:** A look is noted only for a reply that is no refusal. The test is no longer marked.
