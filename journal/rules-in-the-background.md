# Sending rules in the background

## The problem

A question carried whatever change of the rules it needed. A gazetteer of 100,000 places is a megabyte, so one 64 kbps cloudlet held every ranking up for 131 s, and 450,000 places for 637 s.

## Options

1. **Switch when every cloudlet has it.** One cloudlet that is cut off blocks the change for ever, or is left out afterwards until its download ends.
2. **Leave out cloudlets that lack it.** A healthy cloudlet would be missing for ten minutes.
3. **Let each cloudlet read by what it has,** and record that in the step. Chosen. Matching works on names and positions, so sums under one catalog still add up,
   and `crest verify` reads each log by the version that the step names.

The rules are split in two. The *frame* (settings, kinds, sites, mutes, closings) is small, decides what counts, and travels with the question. The *vocabulary* (words and
places) only decides how well a report is read.

## Details that mattered

- A cloudlet holds two vocabularies, so a question in flight never names one that has just been replaced.
- Parcels share the lane with questions, and the lane keeps order. The window of parcels grows only while receipts come within 0.4 s of the quickest, and none is sent from
  a second before the learning cut until the ranking is out.
- The hub must index a vocabulary before it can decode evidence by it, which takes seconds for a large one. That runs beside the rounds; until then it asks by the old one.
- When a cloudlet's vocabulary changes, its old reports may read differently. The state records what each cloudlet last taught by, so the learner follows each one's events across the change,
  even if that cloudlet was away when the rules were loaded.
- A download resumes on a new link, from the offset in the cloudlet's first message.
