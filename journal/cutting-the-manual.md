# Cutting the manual

## The problem

The manual had 33,000 words at 2664c3bb, and 46,800 at 21001be6. The changelog had 9,000. Each fix had added a sentence for its exception, in the code's own words: kin, stand-in, incarnation, touch. A technician with a dead hub had 2,100 words on hubs to search for the three commands that mattered.

## Options

| Option | Why not, or why |
|---|---|
| Shorten each sentence | The pages were terse already, and that was part of why they were hard. |
| Delete the exceptions | Most are true, and some are the only statement of a rule that spans several files. |
| One long reference beside short guides | The same words would stay in `docs/`, as far from their code as before. |
| **Sort each fact by who needs it** | Chosen. |

Each fact went to one place:

- What a user must do or expect stays in the manual, as a command, a step or a worked case.
- Flags are left to `--help`, and fields to the OpenAPI file.
- Exact rules, thresholds and inner workings went to the `doc.go` of their package. The page links to it, and `deploy/release` puts linked files in the archive.
- Measurements went to `performance.md` and [the reader's figures](figures-of-the-reader.md).

## Counts

These are by `wc -w`, which counts a table's bars too.

| | Before | After |
|---|---|---|
| Pages, without performance, comparison and known issues | 36 | 26 |
| Their words | 41,800 | 15,900 |
| The four guides, of those | 5,800 | 4,200 |
| The changelog | 9,000 | 1,780 |
| Added to about 40 packages' docs | | about 20,000 |
| Added to the OpenAPI file | | about 700 |

So most of the cut was moved, and only about 5,000 words of the manual were deleted. The moved text was edited, but not rewritten, and is as dense as before. The aim for these pages was 14,000 words, and we missed it by 14%.

The changelog lost its lists of single fixes, which [bugs/](bugs) has. It also lost the notes on passing effects of old upgrades, and upgrade steps that a later release has replaced.

## How we checked it

A script listed each old sentence that shares under 30% of its word triples with the new pages, the packages' docs, the help and the OpenAPI file. We read those 450 sentences. Most were reworded or obvious, and about 35 facts were put back. Another script checked every relative link and anchor.

We ran the guides' commands on one machine, but not `install`, systemd, Kannel, Twilio or a radio. Running the worked cases found more errors than reading did:

- We wrote that "The water is rising" joins its sender's row. It is a plea itself, so it heads another.
- The old manual said that "He is at 40 Oak Avenue" fills a relative's row. It does so only by SMS.

Comparing the sources found three more. The OpenAPI file let eight rankings on demand wait, and the code 256. The table of formats gave photo messages as 4, and the code 5. Two pages disagreed on the token of a hub that is cut off for a week.

Three model testers then followed the guides, and their remarks added about 450 words. Two kinds of fault recurred:

- **A step in the wrong place.** The advice to install the fleet's release came after the commands for a restore. The tester skipped it, and the hubs fell back to the old program.
- **An example that worked only where we wrote it.** `--config p1.json` fails on a machine that `install` has set up. The programmers' guide used another folder than the README, and the reviewers' guide a file that it never showed.

## Figures that left the manual

- A district's sample misses about one in 700 of the groups that would just rank. Busy cloudlets on 12,000 bytes showed about 83% of the districts' leaders, against 90%.
- At 2 million reports an hour, a long ranking on demand is `unexamined` from about rank 90.
- A preview of a phone's JPEG takes 0.4 s, and one of HEIC 3 s or more.
- After a state's month, a hub without its summary starts in 8 s.
- An epoch of `crest-bench tail` takes about 30 CPU-s in the daily case, 3 at night and 120 at the state's peak, where each job needs 1 GB an epoch.
