package throng.proxy.shedding;

/** What a proxy lacked when it last lowered an epoch's share. */
enum Shortage {
  MEMORY("its memory or its settings allow no more reports"),
  TABLES("its tables are full"),
  TALLY_MEMORY("it had no memory to tally more"),
  SCANS("its scans have no time for more reports"),
  NEW_PHONES("its scans have no time to add more phones"),
  LINKS("its links carry no more reports"),
  ELSEWHERE("another proxy asked for that");

  final String reason;

  Shortage(String reason) {
    this.reason = reason;
  }
}
