# Telling a stall from thin links

**The question, which only separate machines can answer.** `LinkPace` now doubles its limit until the links fill again. Does such a try keep the 15 s on links that are really thin? The model has no sealing on its links, and the seeded clusters never fill a window of 16 MB.
