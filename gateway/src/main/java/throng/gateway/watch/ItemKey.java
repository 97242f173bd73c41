package throng.gateway.watch;

/** The same item's in every epoch, whatever places are added. It shares both strings. */
record ItemKey(String path, String id) {}
