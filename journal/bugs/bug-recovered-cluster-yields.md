# A recovered hub yielded to one that could not lead

A model tester found this with `recovered_cluster_yields`, in the first fix of [two clusters](bug-two-clusters.md). That entry has the cause, the fix and the tests.
