# A viewer's reads blocked the calls, and pinned gigabytes

**Found by.** A model tester, with `readers/abandoned_reads_block_calls` and `readers/viewer_fills_memory`.

**How it showed.** 500 abandoned requests kept `/v1/calls` from answering for over a minute, although their token was revoked. 2,100 reads made a hub keep 1.5 GB.

**Cause.** A shared reply waited for its turn whether or not a reader was left, in one line for all tokens. A page of calls kept a reply for each edition that it was asked with.

**Fix.** A shared reply is made in the turn of the first of its readers to get one, and that reader's token is checked then. Each token's requests first wait among themselves, so they hold only a few places in the common line.
A page keeps four replies, and the hub keeps a fifth as many long pages as short ones.

**Tests.** `api.TestOneTokensRequestsDelayNoOthersAndEndWithTheirReaders`, `api.TestAReaderCannotMakeTheHubKeepAReplyForEachEdition`.

**Cost.** One more check of the token for each reply. It was not timed.
