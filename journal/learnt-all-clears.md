# All-clears in any words

[One judge](one-judge.md) has replaced this design.

## The problem

The rules heard 13 of 50 sealed all-clears. We wrote 164 chatty conversations before anything else, and they heard 28 of 76: "couple of guys with chainsaws took care of it, traffic's moving" has no word that they know.
They ended none of 88 standing troubles. All conversations are model-written and model-labelled, by the writer of the training data.

## The design

A later message is read without its report, and only a few bytes of each reach the hub. So [the network](second-opinion.md) makes a *gist* of 24 bytes from the message.
A small layer adds up to 134 facts about the pair: the report's kinds and people, the things that both speak of, their places, and what the rules made of the message.

## Options

Heard; then wrongly ended. "Stories" are those 164, "texted" are 116 written later, and "misleading" are a held-out sixth of the pairs on which the rules were mended, so the rules' figure there is no test.

| Design | Stories, of 76; 88 | Texted, of 55; 61 | Misleading, ended |
|---|---|---|---|
| Rules | 28; 0 | 31; 0 | 0.3% |
| Network alone, taught the 5,700 old pairs | 16; 1 | | 3% |
| And about 2,000 replies in five languages | 25; 1 | | 2.6% |
| And about 700 more, many with slots | 48; 0 | 34; 3 | 2.8% |
| Either one ends it, with the rules' doubts raising the bar | 43; 0 | 41; 0 | 3.6% |
| The rules' findings as facts | 48; 0 | 41; 0 | 2.4% |
| The rules have the last word on a short or worrying text (shipped) | 48; 0 | 42; 0 | 1.0% |

**These flatter.** We read the misses of both sets, and then wrote training replies like them. The jump from 25 to 48 came just after that. The texted set was unread up to the fourth row,
where the network alone was hardly better than the rules, and less safe. Of 120 terse pairs that were held out, it now hears 42 of 45 and ends 1 of 75, where the rules had 41 and none.

## What failed

- **No rules** (01aaaaae). The network lets "no longer needed?" end a call, and "put it out" a fire.
- A gist of 48, three times the weight on pairs, fewer unrelated reports and no weight decay each moved no more than a seed does. Strong decay halved what was heard.
- Five of 60 jokes and memories became disputes, since few were taught to end nothing. With more such pairs it is one, as before, and about three fewer all-clears are heard in each set.
- A stranger's message that only the network hears does not count in `disputed`: "False alarm. Fwd: fire at Pier 1" did.

## What is left

Each doubling of the replies gained, so more of them, from another writer, is the next thing to try. "Our tap water is back" still ends a burst main.
A dispute now takes about 40 more bytes when it is sampled.
