# Whoever sends as a caller's `reporter` reads later answers

This came from a review of the documents' limits. Nothing was changed.

`reporter` is all that ties a program's messages together. A caller's second message and a stranger's under the same `reporter` are the same bytes, so no hub can answer one and not the other.
Answering only the first message's receipt would leave a caller who kept only the newest code without the answer.

A district's token also sees the IDs of the same sender's rows in other districts, and can read nothing under them. That is kept on purpose: the ID is the only sign that the caller has written from elsewhere.

`calls.TestAnAnswerGoesToNoStrangerWhoSendsAsTheCaller` is marked as open, and shows that the answer goes to the stranger. In its control, the stranger has another `reporter`.
