package throng.rivals.privacy;

/** A way in which an observer can succeed, or a control for one: a row of the study's table. */
enum PrivacyMeasure {
  DRIVER("Lone driver's tile named"),
  DRIVER_WORST("The same, on the worst night"),
  DRIVER_CONTROL("The same, by luck: the driver is left out of the data"),
  STAY_MINUTES("Sure of a stay of 5 minutes at an address"),
  STAY_HOUR("The same, 1 hour"),
  STAY_NIGHT("The same, 8 hours"),
  STAY_FALSE("Wrongly sure of a stay, of any of those lengths"),
  NESTED_MINUTES("Sure of a stay of 5 minutes in three nested places, from cells and places"),
  NESTED_HOUR("The same, 1 hour"),
  NESTED_NIGHT("The same, 8 hours"),
  DRIVE("Sure of a known 30-minute drive in traffic"),
  DRIVE_FALSE("Wrongly sure of such a drive"),
  UNDER_K("Regions that fewer than k phones were really in during their epoch"),
  UNDER_K_OUTAGE("The same, while the feed of 9 phones in 10 is out"),
  UNDER_K_INSTANT("Regions with fewer than k phones at their epoch's middle instant"),
  FOUND("A new phone found within 400 m"),
  LINKED("Both ends of its move found"),
  SPELLS("5-minute spells of a phone on a cell's edge read rightly (a coin gets 50%)"),
  TIMELINES("All 7 of its spells read, each at 20 to 1"),
  CROSSINGS("Its crossings of the edge that show on both sides"),
  CROSSINGS_CONTROL("The same, by luck: they show as a crossing the other way"),
  VISITOR("Sure of a 5-minute visit, from place counts alone"),
  RETURN("Sure that two visits were one phone's, from place counts alone"),
  GATE_ENTRY("A quiet place's visits first leave blank just as a new phone comes in"),
  GATE_ENTRY_CONTROL("The same, by luck: a new phone comes into another place"),
  GATE_RESTART(
      "Sure of 5 minutes in a quiet place, whose visits leave blank again after a restart"),
  GATE_SET_K("The same, after k is raised"),
  GATE_FALSE("Wrongly sure of such a stay, after a restart"),
  LOST("Failover: lost phones' cells whose weight fell"),
  LOST_CONTROL("The same, by luck: no phone is lost"),
  TWO_ADDRESSES("Sure at which of two known addresses 8 hours were spent"),
  NESTED_OR_HOME("Sure of 8 hours in nested places, against 8 hours at a known home"),
  PACING("Sure of going in and out of nested places 60 times in 8 hours, from place counts"),
  TAXI("The same, driving in 24 times"),
  DOZING("The same, of staying there with 48 silences"),
  OWN_PHONES("Sure of an 8-hour stay, with 600 phones of its own around the address"),
  HABIT_WEEK("Sure of a habit of 8 hours at an address, after 7 days"),
  HABIT_MONTH("The same, after 30 days");

  final String label;

  PrivacyMeasure(String label) {
    this.label = label;
  }
}
