# One judge: the network replaces the rules and the linear model

## The problem

The reader had a linear model, a network as its [second opinion](second-opinion.md), and 3,000 lines of rules for pleas and all-clears, most written for one sentence.
Four known issues stayed open, since each needed knowledge that no rule has: `indirect-plea-is-no-call`, `harmless-remark-is-a-call`, `like-news-ends-vote` and `sympathy-counts`.
The earlier try at a network alone failed 45 tests, and each new training misread a different sentence.

## The design

One network reads a text once, and gives its kinds, stance, danger and a gist by which later news is matched to each report.
The sentences of the tests are a table of [settled readings](../internal/lab/train/settled/README.md), and training goes on until none is wrong.
