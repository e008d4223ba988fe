# Twelve tortures at the full rate

The seeds and flags were written here before any of them ran. Each run has 200 reports a second for two minutes, in epochs of 5 s, and needs three idle cores.

| Seeds | Flags |
|---|---|
| 63001, 63005, 63009 | `--hubs 3 --apart --districts --mirrors 2` |
| 63002, 63006, 63010 | `--hubs 3 --shared --detours` |
| 63003, 63007, 63011 | `--hubs 3 --mirrors 2` |
| 63004, 63008, 63012 | `--districts` |

```sh
go build -o bin/ ./cmd/crest-bench && bin/crest-bench build bin/crest
flags=("--districts" "--hubs 3 --apart --districts --mirrors 2" "--hubs 3 --shared --detours" "--hubs 3 --mirrors 2")
for seed in $(seq 63001 63012); do
	bin/crest-bench torture --crest bin/crest --seed $seed ${flags[seed % 4]}
done
```
