# A board that lost its hub, and a long wait for a photo

Both were seen once, in tests, and no log was kept. Neither cause is proven.

- **The board.** A guess was that a starved browser runs its 4 s watchdog before it reads what has come. With the page's thread blocked for 5 s, Chromium kept its stream in 3 runs of 3, so that is not it.
  A hub that is starved for 4 s is left by design. A photo's request had no deadline and was not repeated after a 5xx, so a break could leave it out; both are mended.
- **The photo.** The search that waited has since been replaced ([fetching-photos.md](../fetching-photos.md)). In 30 epochs of `gallery.TestTurnover`, at 2% loss, the longest wait was 3.5 s.
