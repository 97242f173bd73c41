# leak-56: an answer's speed shows another key's questions

**Found** by reading, with [the shared tiles of forecasts](learning-drawn-areas.md). A quick answer shows that some key asked nearby in the last half hour. It says nothing of any phone.

**Open.** No fix was tried. Tests don't time answers, so none shows it.
