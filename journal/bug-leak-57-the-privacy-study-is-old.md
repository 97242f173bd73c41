# leak-57: the privacy study has not been run on today's code

**Found** by a model's review of this journal. The whole study last ran for 0.6.0. Since then storage learns about patches of under 160 phones, and about losses from 80, and no observer tries those.

**Open.** The study needs an observer for thin patches, and a run on the release's code.
