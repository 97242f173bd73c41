package throng.rivals.privacy;

/** A way in which an observer can succeed: a row of the study's table. */
enum PrivacyMeasure {
  DRIVER_BLIND("Driver's tile named with no data, from the roads alone"),
  DRIVER_ALONE("Driver's tile named from one epoch, knowing every other report"),
  DRIVER_BY_RESIDENTS("Driver tracked, knowing the residents"),
  DRIVER_BY_RESIDENTS_AND_THEIR_SUM("Driver tracked, knowing the residents and adding them up"),
  DRIVER_BY_RESIDENTS_AND_TOTAL(
      "Driver tracked, knowing the residents and the exact number of reports"),
  DRIVER_BY_RESIDENTS_AND_ROUGH_TOTAL(
      "Driver tracked, knowing the residents and the number of reports to within 10"),
  DRIVER_BY_REPORTS("Driver tracked, knowing every other report, without using the total"),
  DRIVER_BY_REPORTS_AND_TOTAL("Driver tracked, knowing every other report"),
  FOUND("A new phone found within 400 m, with all others frozen"),
  LINKED("Both ends of one phone's move found within 400 m, with all others frozen"),
  SPELLS("5-minute spells of a jittering phone read rightly (a coin gets 50%)"),
  TIMELINES("Jittering phones whose every spell is read, at odds of 20 to 1"),
  CROSSINGS("A jittering phone's crossings linked from one epoch to the next"),
  LOST_IF_CLOAKED_TWICE("Failover: lost phones' cells named, if an epoch were cloaked twice"),
  RIGHT_IF_CLOAKED_TWICE("Failover: named cells that are right, if an epoch were cloaked twice"),
  LOST("Failover: lost phones' cells named, from one release an epoch"),
  RIGHT("Failover: named cells that are right, from one release an epoch"),
  VISITOR("A lone visitor to a named place noticed, knowing every other visit"),
  RETURN("A returning visitor told from a new one, knowing every other visit");

  final String label;

  PrivacyMeasure(String label) {
    this.label = label;
  }
}
