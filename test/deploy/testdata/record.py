#!/usr/bin/env python3
"""Records what a release stores: record.py CREST ARCHIVE.tar.zst

Runs a cluster of one hub and one of three through the same day, and packs their
folders, each with a backup and with what the release showed last, in facts.json.
"""
import json, os, pathlib, random, signal, struct, subprocess, sys, tempfile, time, urllib.request, zlib

crest, archive = map(os.path.abspath, sys.argv[1:])


def png(seed):
    dice = random.Random(seed)
    rows = b"".join((b"\0" + b"".join(bytes([dice.randrange(256)]) * 24 for _ in range(8))) * 24 for _ in range(6))
    chunk = lambda kind, data: struct.pack(">I", len(data)) + kind + data + struct.pack(">I", zlib.crc32(kind + data))
    head = struct.pack(">IIBBBBB", 192, 144, 8, 0, 0, 0, 0)
    return b"\x89PNG\r\n\x1a\n" + chunk(b"IHDR", head) + chunk(b"IDAT", zlib.compress(rows)) + chunk(b"IEND", b"")


def until(holds):
    for _ in range(600):
        try:
            if result := holds():
                return result
        except OSError:
            pass
        time.sleep(0.1)
    raise TimeoutError


def record(folder, hubs):
    def run(*args):
        return subprocess.check_output([crest, *args, "--dir", folder], text=True).strip()

    def ask(url, body=None, kind="application/json"):
        headers = {"Authorization": "Bearer " + cluster["token"], "Content-Type": kind}
        return json.loads(urllib.request.urlopen(urllib.request.Request(url, body, headers)).read() or "null")

    def hub(path, **body):
        return ask(cluster["hubs"][0]["url"] + path, json.dumps(body).encode() if body else None)

    def send(at, reporter, id, photo=None, **report):
        report |= {"reporter": reporter, "id": id}
        url, body = cluster["cloudlets"][at]["url"] + "/v1/reports", json.dumps(report).encode()
        if photo:
            part = b"--edge\r\nContent-Disposition: form-data; name="
            body = part + b'"report"\r\n\r\n' + body + b"\r\n" + part + b'"photo"; filename="a.png"\r\n\r\n' + photo + b"\r\n--edge--\r\n"
            return ask(url, body, "multipart/form-data; boundary=edge")["seq"]
        sent.append({"at": at, "report": report, "seq": ask(url, body)["seq"]})
        return sent[-1]["seq"]

    def next_ranking():
        after = time.time() + 2
        return until(lambda: (r := hub("/v1/rankings/latest"))["epoch"] > after and r)

    def pin(place):
        return {"lat": 29.3 + place / 10, "lon": -89.9, "accuracy_m": 15}

    def call(words):
        return until(lambda: [c for c in hub("/v1/calls?state=all")["calls"] if words in c["text"]])[0]["id"]

    sent, fleet = [], folder + ".json"
    pathlib.Path(fleet).write_text(json.dumps({"producers": [{"id": f"p{i}", "lat": 29.35 + i / 10, "lon": -89.95, "kbps": 4000} for i in range(3)]}))
    run("init", "--fleet", fleet, "--hubs", hubs, "--epoch", "1s", "--window", "all")
    run("mirror", "add", "p0")
    cluster = json.load(open(folder + "/cluster.json"))
    up = subprocess.Popen([crest, "up", "--dir", folder], stdout=subprocess.DEVNULL)
    try:
        until(lambda: hub("/v1/rankings/latest")["complete"])
        troubles = [(16, "Pelican Bridge is down"), (6, "Fire at Harbor Market"), (4, "Fire at Cypress Mill"), (8, "Gas leak at Dumas School"), (5, "Power lines are down at Heron Plaza")]
        for place, (people, text) in enumerate(troubles):
            for n in range(people):
                location = {"lat": 29.3141, "lon": -89.9265} if place == 0 else pin(place)
                send(n % 2, f"r{place}-{n}", "1", png(n) if place == 0 and n < 2 else None, text=text, location=location)
            next_ranking()
        first = send(0, "corrector", "1", text=troubles[3][1], location=pin(3))
        send(0, "corrector", "2", text=troubles[1][1], location=pin(1), corrects=first)
        send(1, "withdrawer", "1", text=troubles[1][1], location=pin(1))
        send(1, "withdrawer", "2", corrects_id="1", withdraws=True)
        send(0, "overtaker", "2", text=troubles[2][1], location=pin(2), corrects_id="1")
        send(0, "overtaker", "1", text=troubles[0][1], location={"lat": 29.3141, "lon": -89.9265})
        next_ranking()
        for ruling in [{"action": "rename", "events": ["E-1"], "name": "Old Bridge"}, {"action": "merge", "events": ["E-2", "E-3"]}, {"action": "resolve", "events": ["E-4"]},
                       {"action": "mark-false", "events": ["E-5"]}, {"action": "undo", "undoes": 4}, {"action": "mute", "reporter": "r4-0"}]:
            hub("/v1/rulings", by="ops", **ruling)
            next_ranking()

        for n, street in enumerate(["12 Oak Street", "48 Birch Street", "7 Cedar Street", "90 Walnut Street", "31 Maple Street"]):
            send(n % 2, f"caller{n}", "1", text=f"We are trapped in the attic at {street}", danger=True, contact=f"504 555 010{n}", location=pin(6 + n))
        hub("/v1/calls/" + call("Birch"), state="acknowledged", by="ops", note="boat 4")
        hub("/v1/calls/" + call("Cedar"), state="closed", by="ops", note="all out")
        hub("/v1/calls/" + call("Walnut"), state="closed", by="ops")
        send(1, "caller3", "2", text="We are still trapped at 90 Walnut Street, nobody has come", danger=True, location=pin(9))
        call("Maple")
        send(0, "caller4", "2", text="We are trapped in the attic at 33 Maple Street", danger=True, location=pin(10), corrects_id="1")

        hidden = until(lambda: (photos := hub("/v1/rankings/latest")["events"][0]["photos"])[1:] and photos)[0]["url"]
        hub(hidden + "/hide", by="ops")
        tokens = {name: run("token", "create", name, "--role", "commander") for name in ["Sector 4", "Lost laptop"]}
        run("token", "revoke", "Lost laptop")
        run("revoke", "p2")
        facts = {"latest": next_ranking(), "tokens": tokens, "hidden": hidden, "sent": sent, "changes": hub("/v1/changes?after=0")["changes"]}
        facts["calls"] = [hub("/v1/calls/" + c["id"]) for c in hub("/v1/calls?state=all")["calls"]]
        run("backup", folder + "/ledger.backup")
    finally:
        up.send_signal(signal.SIGINT)
        up.wait()
    pathlib.Path(folder, "facts.json").write_text(json.dumps(facts, indent=1))
    for path in [*pathlib.Path(folder).rglob("*.json"), pathlib.Path(folder, "config/home")]:
        path.write_text(path.read_text().replace(folder, "/srv/marisol").replace(crest, "/usr/local/bin/crest"))


with tempfile.TemporaryDirectory() as top:
    for hubs in "13":
        record(f"{top}/{hubs}", hubs)
    subprocess.run(["tar", "-I", "zstd -19", "--exclude=logs", "--owner=0", "--group=0", "-cf", archive, "-C", top, "1", "3"], check=True)
