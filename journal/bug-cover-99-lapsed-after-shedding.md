# cover-99: a sound source reads `lapsed` after heavy shedding

**Found by** two runs of twice the capacity, on [separate machines](where-the-time-goes.md#the-second-round). **It is open, and has no marked test.**

**How it showed.** A source of 60 million phones was shed to about a third for five minutes, beside one of 240 million, which then stopped and was retired.
Within 30 s the count was within 1% of what it had been. But answers were `false` with no `coverage` until 140 s after the retiring, and `source list` said that up to 69% of the first source were missing, as `lapsed`.

**Cause.** It is not traced. The first run was put down to the retired source's phones, but the second had the fix for that.
The 69% is about the share that was shed, so phones that are taken in again may pass for ones that had run out.
