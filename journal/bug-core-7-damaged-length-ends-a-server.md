# core-7: a damaged length in a segment ended its server

**Found by** the `storage` tester, a model.

**How it showed.** One flipped bit in a segment's first byte, and twelve questions, gave `OutOfMemoryError`. Four damaged bytes killed the server at each start.

**Cause.** The head's length has no checksum and was held only to 256 MiB. `DiskWriter.read` allocated that much before it looked at the file, here of 330 bytes.

**Fix.** `DiskWriter.read` holds every length to the file's size first, and a read past the end is damage like any other. Every length that storage takes from
a segment goes through it. A log record's is held to 8 MiB, and the gateway's copies are read through a slice of the file.

**Test.** `DiskWriterTest`.

**Cost.** One `fstat` for each read.
