# core-68: with the leader cut off from storage, a new place made every gateway unready

**Found by** a tester, which is a model, on release 0.7.0.

**How it showed.** The leader could not reach storage, and another proxy published. Once a place that was added then began, both gateways gave 503 for every named place, and for `/readyz`.

**Cause.** Any proxy publishes the catalog, but only the leader gave storage the sheets that it names. A gateway that lacked one sheet refused all places.

**Fix.**

- Every proxy supplies every server. Each sends eight sheets and asks again, and proxies begin at different ones, so that few go twice.
- Proxies and storage servers read one sheet back every 10 s. What is still lacking 10 s later, they take from each other. A proxy can also write a sheet anew from the places in its memory.
- A node that can't get one says so in `status`, which hands on the folder's copy, to storage too.
- A gateway that lacks a sheet stays ready, and answers for the other places in the slots in which they are counted. It refuses what the missing sheet could change: `"*"`, the list, flows, an unknown name, and a time for which another drawing may exist.

The catalog still does not wait for its sheets, since it may revoke a key. Storage takes only a sheet that its catalog names.

**Tests.** `SheetSupplyTest` and `MissingSheetTest`. With the tester's script, old places are answered throughout.

**Cost.** Each proxy asks each server every 30 s, where one did. While a sheet is missing, a name is looked up among the places that are known, so a missing place whose id is that name does not come first.
