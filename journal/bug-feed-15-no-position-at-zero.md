# feed-15: With no limit on the error, `sendWithoutPosition` erased the phone

**Found by** the clients tester, a model. After `setMaxError(Double.POSITIVE_INFINITY)`, 1,000 phones that lost their fix were `outside`, and read 0 at coverage 1.

**Cause.** The call stood for a report at 0,0 with an infinite accuracy, which that limit lets through.

**Fix.** It makes a row without a position directly, with no stand-in values.

**Test.** `ReportValuesTest.aReportWithoutAPositionHasNoneWhateverTheMaximumError`.
