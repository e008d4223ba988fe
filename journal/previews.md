# Making previews

A cloudlet has 2 cores and 150 MB, takes whatever phones send, and must answer a ranking round at
any moment. Figures are single runs on a busy 32-core AMD EPYC, with `-tags nodynamic`.

## Where to decode

The first plan was to decode everything in the cloudlet, one photo at a time. One iPhone HEIC
(2566x3313) ended that: starting the WebAssembly decoder took 0.53 s and 50 MB, and the decode
2.5 s more, with the process peaking at 212 MB. That decode cannot be cancelled either.

So heavy photos go to a child process, which is the same binary started under another name.

| Photo | Time | Child's peak | Caller's peak |
|---|---|---|---|
| JPEG, 12 megapixels, synthetic | 0.37 s | 28 MB | 7 MB |
| JPEG, 50 megapixels, synthetic | 1.35 s | 89 MB | 8 MB |
| The iPhone HEIC, which has no thumbnail | 2.9 s | 198 MB | 11 MB |
| HEIC, 12 megapixels, synthetic, decoded whole | 2.0 s | 277 MB | 9 MB |
| The same, by its 416 px thumbnail | 0.63 s | 55 MB | 9 MB |

Photos up to 2.1 megapixels stay in the process: 16 ms at 640 px and 33 ms at 1600 px
(`BenchmarkMake`). Setting `lightPixels` above the pixel limits gives the first plan back.

The library decodes only a file's primary image, so the thumbnail is reached by pointing a copy of
the file's `pitm` box at it. I expected the real iPhone file to prove this, and it turned out to
hold no thumbnail. The path is tested only on files from `heif-enc`, none of them rotated.

**Still a miss:** a HEIC without a thumbnail takes the machine past 150 MB for a few seconds.

## The header check

The library's `DecodeConfig` starts the decoder, so intake would have paid the 0.53 s and 50 MB.
Reading the `ispe` boxes ourselves took 1 to 4 ms, and a JPEG's header 0.02 ms. EXIF is also read
directly, and only for the orientation: the imaging library fails the whole decode on an EXIF
error, and turns the full-size image rather than the small one.

## Staying static

With `CGO_ENABLED=0` alone, importing the HEIC library made the binary depend on libc, libdl and
libpthread, because it tries to load a system libheif. Its `nodynamic` tag stops that, but a tag is
easily forgotten. A binary that will not start on another machine is worse than one that plainly
refuses HEIC, so that build leaves the decoder out. The library's own start-up took 1.1 ms.

## Size

Sizes of previews of 68 real photos (USGS and other public collections):

| Target | Least | Median | Most |
|---|---|---|---|
| 12,000 | 9,923 | 11,073 | 11,979 |
| 6,000 | 4,730 | 5,663 | 5,998 |
| 4,000 | 3,227 | 3,709 | 5,790 |

The floor for tiny budgets was first 4,000 bytes. In four samples that I looked at, the colours
broke into blocks and a landslide could hardly be made out, so the floor is 6,000, at the price of
a longer wait on such links. A hard limit of 15,000 bytes was also wrong: black and white static
does not fit in it even at quality 1.

## Telling photos apart

`BenchmarkLooks`, on the same photos, which include six shots in two sizes and two in eight
orientations. Distances are in bits of 64.

| Hash | Most between copies of one scene | Least between different scenes |
|---|---|---|
| Average | 2 | 2 |
| Difference | 3 | 18 |
| Perception (DCT) | 2 | 18 |

The average hash cannot separate them. The DCT hash has the widest gap, and the threshold of 10 is
its middle. No 64-bit hash knows that two angles show one house; that was not attempted.
