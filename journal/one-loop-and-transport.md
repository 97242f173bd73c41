# One loop for each node, and a small transport on it

## The problem

Two needs shaped how a node runs. The promises must hold under crashes, pauses and partitions, and
such bugs are found by replaying thousands of schedules, which is possible only if the logic has no
thread, clock or socket of its own. And 46 JVMs have to share 2 cores, so a node that is doing
nothing must cost nothing.

## The choice

A node's logic runs on one thread, which is also the Netty thread that reads its sockets. A request
goes from the socket to its handler and back with no hand-over and no lock. Disk and heavy work goes
through `offload`, and comes back to the loop. `testkit` replaces the loop, the sockets and the
disk, but shares the method table, the role check and the codecs with real nodes.

Calls are a 10-byte header and a body, over mutual TLS. gRPC was considered and not tried: the
simulated world would still have needed its own call interface, and deciding when a link is dead,
which is most of the transport's code, would still have been ours.

The cost is that a slow handler delays everything on its node, and that one node's logic can't use
more than one core without offloading.

## BoringSSL or the JDK's TLS

`CallBenchmark` measured the server's CPU, in three runs of each, side by side on a machine that was
fully loaded with other work. These are the lowest and highest.

| | BoringSSL | JDK 17 |
|---|---|---|
| Starting, up to the first answer (s) | 1.66 to 1.91 | 2.23 to 2.41 |
| A cold handshake (ms) | 24 to 26 | 40 to 42 |
| Idle (ms a second; the counter's step is 0.5) | 0 to 0.5 | 0 to 0.5 |
| 200 bytes, the first 5,000 calls (µs) | 276 to 306 | 398 to 458 |
| 200 bytes, warm, one at a time (µs) | 44 to 52 | 40 to 53 |
| 200 bytes, warm, 64 under way (µs) | 1.9 to 2.1 | 2.1 to 2.9 |
| 64 KiB each way (µs) | 97 to 118 | 150 to 174 |

For small warm calls the two can't be told apart. BoringSSL wins on large messages and on everything
cold, and cold counts here: a storage server that gets a few calls a second takes a long time to
warm up. So it is the default.

The larger finding is that a lone call costs about 25 times one in a batch, under either TLS. The
cost is in waking up, not in the message. So frames written in one turn of the loop are flushed
together, and the way to save CPU is to ask fewer servers, not to send fewer bytes.

A warm `GET /healthz` on a kept-alive plain connection cost 23 µs (one run of 30,000).

## Telling a cut link from a slow node

A caller sees the same silence from a partition, a paused process and a JVM that is starting on a
crowded machine. Dropping a silent link after a second heals partitions quickly, but fails every
call to a node that is only slow, and adds handshakes just when it can least afford them. Waiting
for TCP leaves a healed partition unused until its back-off ends.

So a silent link is kept, and another is dialled beside it each second. A slow node answers the ping
on the old link before it can finish a handshake, and nothing is lost. After a partition the new
link opens first, and replaces the old. The oldest attempt is never abandoned for a newer one or for
a call's timeout, so a slow handshake still ends. Through a relay that swallowed all bytes for 0.3
to 3.8 s, the first call succeeded between 68 and 1,074 ms after healing, in 12 trials.

Three details follow from this:

- A ping queues behind a long upload, which would look like silence. The server therefore speaks
  while a long frame is arriving.
- In TLS 1.3 the client finishes before the server has judged its certificate. The server speaks
  first, so a refused caller knows that its request was never sent.
- After the caller itself was paused, its timeouts are all due while the answers lie in its sockets.
  A timeout that fires over 50 ms late waits another 50 ms, so that reads come first.

## Bugs that futures swallow

A task that throws stops the node. But most logic runs in callbacks, and `CompletableFuture` keeps a
callback's exception in a future that nobody reads. The futures of calls and offloaded work now
report what a `whenComplete` callback throws. That fails a simulated run. A real node only logs it,
since callbacks act on other nodes' replies, and a storage server must not be able to stop a proxy.

## What the code assumes of Netty

We run 4.2.21. The transport was read in that version's source. The handlers' source could be had only as
of 4.2.8's development, so those rows name a test where there is one.

| Assumption | Finding | Where |
|---|---|---|
| A caller checks the server's certificate on every link | Holds: a session is resumed only for a host and port, and we give none | `OpenSslClientSessionCache.keyFor` |
| A server does too | No: it resumes sessions. So revocation is checked again after each handshake and for each HTTP request. | `ResumptionController` |
| A renewed key is used from the next handshake | Holds: keys are cached only on request | `ReferenceCountedOpenSslContext.providerFor`; `TrustTest` |
| The end of the handshake is announced before any data | Holds, and a link takes no body until then | `SslHandler.unwrap` |
| Bytes that wait for TLS count against the 64 KiB water mark | Holds | `AbstractCoalescingBufferQueue` |
| Turning reads off stops them | Holds, narrowly. A decoder that emits nothing asks for more if reads go off *during* a read, but this event comes as a later task. | `ByteToMessageDecoder.channelReadComplete`, `ChannelOutboundBuffer`; `BoundsTest` |
| A close does not wait for a peer that reads nothing | Holds, with our timeout of 1 ms | `SslHandler.safeClose` |
| A link hears of its close in a later task, not inside its own decoder | Holds | `AbstractChannel` |
| An `Error` in a decoder reaches us unwrapped | Holds | `ByteToMessageDecoder.channelRead` |
| Nagle's delay is off | Holds | `DefaultSocketChannelConfig` |

A link's limit is for its largest call, which let a storage server answer any call of a proxy with
16 MiB. A reply is now judged by its header against its own call, and one that nobody waits for is
stepped over as it arrives.

## Repeating the TLS runs

```sh
mvn -q -pl net -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java -cp "net/target/test-classes:net/target/classes:$(cat net/target/classpath)" \
  throng.net.CallBenchmark -XX:+UseSerialGC -XX:CICompilerCount=2 -XX:-UsePerfData -Xmx288m
```

Add `-Dio.netty.handler.ssl.noOpenSsl=true` at the end for the JDK's column. The JDK's TLS is used wherever Netty has no build of BoringSSL.

A caller that is waiting pings twice a second. After a renewal, open links carry on, but for the ledger's, which a proxy makes anew at once.

A caller that is waiting pings twice a second. After a second of silence it dials a second link, once a second.
It switches only if that opens while the first is still silent.
