#!/bin/bash
# Records a cluster with one event at a house, whose reports have no pin: record_house.sh CREST ARCHIVE.tar.zst
set -eu
crest=$(readlink -f "$1") top=$(mktemp -d)
folder=$top/house
field() { python3 -c "import json; print(json.load(open('$folder/cluster.json'))$1)"; }
echo '{"producers": [{"id": "p0", "lat": 29.35, "lon": -89.95, "kbps": 4000}]}' >"$top/fleet.json"
"$crest" init --dir "$folder" --fleet "$top/fleet.json" --hubs 1 --epoch 1s --window all
"$crest" up --dir "$folder" &
for n in {1..17}; do
	curl -sf --retry 30 --retry-all-errors --json "{\"reporter\": \"r$n\", \"text\": \"People trapped at 44 Oak Avenue\"}" "$(field '["cloudlets"][0]["url"]')/v1/reports"
done
until curl -s --oauth2-bearer "$(field '["token"]')" "$(field '["hubs"][0]["url"]')/v1/rankings/latest" | grep -q '"reporters":17'; do sleep 1; done
kill $! && wait
grep -rlI "$top" "$folder" | xargs sed -i "s|$folder|/srv/marisol|g; s|$crest|/usr/local/bin/crest|g"
python3 "$(dirname "$0")/forget_boot.py" "$folder/state/cloudlets/p0/reports.db"
tar -I 'zstd -19' --exclude=logs --owner=0 --group=0 -cf "$2" -C "$top" house
rm -r "$top"
