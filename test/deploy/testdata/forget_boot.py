"""Gives a reports.db of e62e221 another boot's ID. On the recording's own boot, its clock would hold the fleet to that time."""
import re
import sys


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return (crc ^ 0xFFFFFFFF).to_bytes(4, "big")


def forget(found):
    state, checksum = found.groups()
    assert crc32c(state) == checksum
    state = re.sub(rb'(?<="boot":")[^"]+', lambda boot: b"0" * len(boot[0]), state)
    return state + crc32c(state)


with open(sys.argv[1], "r+b") as file:
    data, count = re.subn(rb'(state\{"version".*?"counted":\d+\})(.{4})', forget, file.read(), flags=re.S)
    assert count
    file.seek(0)
    file.write(data)
