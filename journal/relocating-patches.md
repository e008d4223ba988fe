# Patches that relocate the old program

## The problem

The goal is 2 MB on a cloudlet's link for an upgrade that leaves the reader's model alone. Half an hour's commits (e4060a76 to f627bac4), which added 66 KB to the arm64 program, made a patch of 2.59 MB.

We had blamed the program's size, since cloudlets also carry the hub, Pebble and excelize. But patching each section by itself showed 1.0 MB for code, 1.0 MB for the runtime's table of functions and 0.5 MB for types.
Nearly all of that was addresses and offsets that had moved. A second, smaller program for cloudlets would only have scaled that down, and would have ended the one `crest`.

## The design

The patch starts with a list of moves: "from this address on, things lie 48 bytes later". The cloudlet finds the references in its own program, corrects them by that list, and then follows the usual steps.
The hub works out the list by lining up the two programs with their references blank, and once more after a first relocation.

References are found by instruction, by the layout of Go's table of functions, and in data by their size. A false or missed one costs only bytes: both ends find the same ones, and the result's hash is checked.
So those rules are part of the format. One test pins them, and another fails if a new Go makes them useless. A cloudlet says whether it can relocate, so one of 2664c3bb still gets the plain patch.

## Results

Stripped arm64 builds, one run each. `BenchmarkMake` takes the two as `OLD` and `NEW`.

| | Plain | Relocating |
|---|---|---|
| e4060a76 to f627bac4 | 2.59 MB | **0.31 MB** |
| 2664c3bb to about f627bac4, without the model: 1 MB more program | 4.5 MB | **1.72 MB** |
| Time to make the first, and memory allocated | 4.7 s, 0.4 GB | 6.6 s, 1.4 GB |

The second row leaves out the section that holds the model, and its plain figure ends at e4060a76. That upgrade itself cannot use the new format. A larger change than that can still pass 2 MB, and a new model adds 4 MB. To apply the patch, a cloudlet holds its 65 MB program in memory.

| Step, on the second pair | Size |
|---|---|
| Calls, ADRP pairs, pointers, offsets of types, and functions' records | 2.16 MB |
| The index of functions follows its records. Blank, it is all zeros, and lined up with anything | −0.29 MB |
| The start of functions' data is read from the program. We had guessed its alignment wrongly | −0.12 MB |
| Offsets of files' names | −0.02 MB |
| Runs of 8 equal bytes end a change, in place of 24 | −0.02 MB |
| Not kept: a stream for each sort of step | −0.11 MB |
| Not kept: those streams in xz, which needs another library | −0.17 MB more |

Stricter rules for lining up stretches gained 1% or nothing. What is left is mostly new code, and its tables of lines.
