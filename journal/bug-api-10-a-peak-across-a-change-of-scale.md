# api-10: a peak in people across a change of scale

**Found by** [a model that tried the manual](alerts-and-reports-from-the-manual.md). It is open, and has no marked test.

**How it shows.** With a scale of 2.5 and then 3, a window's peak was 15,098 people, though its last 65 minutes averaged 18,027. Its mean was 3.6% too low. The ranges held both.

**Cause.** An answer is made in phones and then scaled. So the peak is that of the most phones, and the mean takes the scale's mean over time.

**The fix, not built.** Scale each part of the window, and then take the peak and the mean. It changes closed answers in people, so it belongs before the first release that has them.
