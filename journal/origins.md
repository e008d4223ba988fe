# A report keeps its origin

## The problem

At 068a042 a seq was a report's name, its order and its time at once. Any move to another log, or to another place in its own, made a new report. That one cause was behind
[merge-renumbers](bugs/bug-merge-renumbers.md), [overtaking-correction-stays](bugs/bug-overtaking-correction-stays.md), [moved-reports-reopen](bugs/bug-moved-reports-reopen.md), two bugs of carried calls,
and 30 carried reporters who counted as 60. Each had its own partial fix: a digest of a call's words, a bounded search back through the log, a renaming in the importer.

## Options

Only the last was built (fc4df789), so there are reasons here and no numbers.

| Name a report by | Why not |
|---|---|
| Its reporter and `id` | Both are optional, and a sender chooses them. |
| A hash of its content | Two households who write "100 Main Street, trapped" become one. That was a bug of calls. |
| Cloudlet and seq | A log that is rolled back gives a seq out twice. |
| 16 random bytes | A set of such names has no short form, and [custody](custody.md) must tell every cloudlet of thousands. |
| Cloudlet, a random number for each start, and a counter | Chosen. No rollback repeats one, and a stretch of a log is a first name and a count. |

The origin also has the site, and the earliest and latest time of the first save. A report that enters a log late gets `Precedes`, the seq before which it belongs by that time.
Epochs and ages still go by the log, so no published cut changes its content.

A stored record is never rewritten, since hubs and mirrors know its hash. An old one gets its origin when it is read, from its log's identity and its seq.

Which correction stands was worked out by one search in the store and another in `crest rank`. Both now call `model/family`, whose answer depends only on the set of versions.

## Wrong guesses

The store's property test carries ten related reports in any order, with failed writes, restarts, repairs and merges, and compares what counts with `family.Standing`.

- *A merged report can be placed by its time alone.* The times of the reports that both logs share may have been stamped again, and it passed them. It now stays behind the point where the logs parted.
- *A report should also stay behind the one before it in its boot.* That one may come later or never, so the place depended on arrival. The rule was removed.
- *Removing that rule was enough.* The test still failed, within 600 cases of another seed. The first fix had moved carried reports too, which belong far earlier: the older of two corrections stood after a merge.
  A report that came late now keeps its place. 1,000 cases of that seed then passed.

## Limits

- Two lives of one log can still give out one seq, and a merge then changes one of them. Receipts carry the origin for that reason.
- An export by an earlier release [does not name its log](bugs/bug-old-export-counts-twice.md).

## A parting between a version and its repeats

The property test later found one more case, on a fresh seed. A correction that ends the winner makes the log save an earlier loser again. If a merge cut the log
between those two records, the second came back as a mere retry, and no version of the family counted. A report that comes again now mends its family
(`TestAMergeMayPartALogAtAnySeq`).
