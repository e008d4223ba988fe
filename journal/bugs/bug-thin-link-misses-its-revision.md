# A cloudlet on a thin link came back, and brought no revision

- **Found by** the simulator, with seed 101311 at e36c43cb.
- **It shows so:** A cloudlet with a budget of 12,000 bytes linked 2.7 s after a cut, after 35 minutes away. That epoch was never revised. The cloudlet first counted five minutes later, in a revision of the next epoch. The judge found no report uncounted.
- **Cause:** Not traced. Its search had sent about 5,000 bytes in the five minutes before, and its first minute on the link took 6,900 more. So its budget was probably spent.
- **Open.** It was found too late for a replay, a test or a fix. Whether the product or the judge's deadline is wrong is not known.
