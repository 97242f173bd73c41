# refused-slow-2: A node with no file descriptors left ends when it calls another

**Found by** the fault runs of an earlier attempt at this release, which never landed. Five of six storage servers ended at once under `no-descriptors`.

Opening a socket throws if the process has no descriptor left. When that happened in the timer that dials a silent peer again, the loop took it for a broken invariant and stopped the node.

It is now a failed attempt, like a refused connection. `BoundsTest.aNodeWithNoFileDescriptorsLeftOutlivesItsCalls` lowers a real process's limit while it is dialling. It costs nothing.
