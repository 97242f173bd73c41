# Starting a command in 0.4 s

`throng count` took 1.3 s, of which the gateway had a few milliseconds. A log of its 3,700 classes showed where the rest went.

Each row adds to the one above. These are three rounds in turn, of two runs each, on three cores of a busy machine, against a local cluster with no data.

| Change | `count`, s | `status`, s |
|---|---|---|
| None | 1.26, 1.31, 1.20 | 1.37, 1.58, 1.29 |
| Picocli reads the options of the named command, and not of all 28 | 1.09, 1.15, 1.15 | 1.22, 1.22, 1.22 |
| The HTTP client is ended before the exit, and a plain address reads no certificates | 0.74, 0.79, 0.77 | 1.32, 1.13, 1.19 |
| An archive of the command's classes | **0.41, 0.42, 0.40** | **0.68, 0.68, 0.64** |

The third row is nearly all waiting, since its CPU hardly changed. A JVM's exit waits 300 ms for any thread that is in native code, as a selector's is.

## Who makes the archive

It suits one Java, one build and one path, so it can't be shipped.

| Option | Finding |
|---|---|
| `-XX:ArchiveClassesAtExit` on the first run | That run took over a second of CPU more, which its user waits for, and none of Picocli was archived. |
| A rehearsal when Throng is installed | Unpacking is all there is to installing, and a rehearsal needs a gateway. |
| The user's cache folder | Every build would leave 70 MB there for good. |
| **The first run that succeeds lists its classes, and archives them in the background** | Chosen. The archive lies in the installation, and goes with it. |

Only `count` and `status` get one, since scripts repeat them. [Nodes have none](node-processes.md#jvm-options).

## What is left

- An installation that its user can't write to keeps the third row's times, until its owner has run both commands.
- Java 17 archives no jar from a path with a space, only the JDK's own classes. The first test looked for a library's class there, and failed.
- Picocli is built for Java 5, so some of it can't be archived.
