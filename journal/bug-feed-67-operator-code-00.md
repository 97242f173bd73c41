# feed-67: in proto3, an operator's code of 00 was lost

**Found by** a tester, a model. All events of the network 460-00 were `invalid`.

**Cause.** Proto3 leaves out a 0. It was restored for measures, but not for the parts of a cell's name, where 0 mostly means unset.

**Fix.** It is restored for the operator, if the country is there. Leaving it out, under [feed-61](bug-feed-61-the-wrong-cell.md)'s rule, would have matched 460-01's cells too.

**Test.** `RecordParserTest.anOperatorsCodeOf0AndApicuriosNameOfTheMessageAreRead`.
