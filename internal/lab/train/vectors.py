"""Write the word vectors that `crest-bench train --vectors` reads.

    python vectors.py EN_VOCAB ES_VOCAB > vectors.txt

Each argument is the vocab folder of a spaCy model: en_core_web_lg 3.8.0 and
es_core_news_md 3.8.0. Only their word vectors are read, which are CC0. The Spanish
ones are rotated onto the English, so that a lesson in one language serves both.
Needs numpy and msgpack.
"""

import json
import sys
import unicodedata
from pathlib import Path

import msgpack
import numpy as np
from numpy.typing import NDArray

Matrix = NDArray[np.float32]

WORDS = 30_000  # of each language, the commonest first
DIMENSIONS = 128
PAIRED_WORDS = 12_000


def key_of(word: str) -> int:
    """Return spaCy's key for a word: MurmurHash64A with the seed 1."""
    m, mask, data = 0xC6A4A7935BD1E995, (1 << 64) - 1, word.encode()
    h, whole = 1 ^ (len(data) * m & mask), len(data) // 8 * 8
    for i in range(0, whole, 8):
        k = int.from_bytes(data[i : i + 8], "little") * m & mask
        h = (h ^ ((k ^ k >> 47) * m & mask)) * m & mask
    if data[whole:]:
        h = (h ^ int.from_bytes(data[whole:], "little")) * m & mask
    h = (h ^ h >> 47) * m & mask
    return h ^ h >> 47


def fold(word: str) -> str:
    return "".join(c for c in unicodedata.normalize("NFD", word) if not unicodedata.combining(c))


def unit(rows: Matrix) -> Matrix:
    return rows / np.maximum(np.linalg.norm(rows, axis=1, keepdims=True), 1e-9)


def load(folder: Path) -> tuple[list[str], Matrix]:
    strings = json.loads((folder / "strings.json").read_text())
    words = {key_of(w): fold(w) for w in strings if w.isalpha() and w.islower() and fold(w).isascii()}
    rows: dict[str, int] = {}
    for key, row in msgpack.unpackb((folder / "key2row").read_bytes(), strict_map_key=False).items():
        if key in words and len(rows) < WORDS:
            rows.setdefault(words[key], row)
    vectors = unit(np.load(folder / "vectors")[list(rows.values())])
    return list(rows), whiten(vectors - vectors.mean(axis=0))


def whiten(vectors: Matrix) -> Matrix:
    """Damp the strongest directions, which tell more of a word's frequency than of its sense."""
    _, sizes, axes = np.linalg.svd(vectors, full_matrices=False)
    return unit(vectors @ axes.T / np.sqrt(sizes))


def align(english: list[str], en: Matrix, spanish: list[str], es: Matrix) -> Matrix:
    """Rotate es onto en: first by the words that both spell alike, then by mutual nearest words."""
    index = {w: i for i, w in enumerate(english)}
    guesses = [(i, w.replace("cion", "tion").replace("dad", "ty").replace("mente", "ly")) for i, w in enumerate(spanish) if len(w) > 4]
    pairs = np.array([(i, index[w]) for i, w in guesses if w in index])
    for _ in range(8):
        u, _, v = np.linalg.svd(es[pairs[:, 0]].T @ en[pairs[:, 1]])
        turned = es @ u @ v
        close = turned[:PAIRED_WORDS] @ en[:PAIRED_WORDS].T
        to_en, to_es = close.argmax(axis=1), close.argmax(axis=0)
        pairs = np.array([(i, j) for i, j in enumerate(to_en) if to_es[j] == i])
    return turned


def main() -> None:
    (english, en), (spanish, es) = (load(Path(folder)) for folder in sys.argv[1:3])
    es = align(english, en, spanish, es)
    ranked = sorted([(i, 0, w) for i, w in enumerate(english)] + [(i, 1, w) for i, w in enumerate(spanish)])
    chosen: dict[str, Matrix] = {}
    for i, language, word in ranked:  # a spelling goes to the language in which it is commoner
        chosen.setdefault(word, (en, es)[language][i])
    both = np.array(list(chosen.values()))
    axes = np.linalg.svd(both, full_matrices=False)[2][:DIMENSIONS]
    for word, vector in zip(chosen, unit(both @ axes.T)):
        print(word, *(f"{x:.3f}" for x in vector))


if __name__ == "__main__":
    main()
