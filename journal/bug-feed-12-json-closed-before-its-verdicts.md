# feed-12: With long epochs, a JSON request is closed before its verdicts

**Found by** the `feeds` and `proxies` testers, both models.

With epochs over two minutes, a request early in an epoch was hung up on after 120 s, though its reports were counted.

`HttpConnection` closed any connection that had brought no request for a minute or two, even one that was waiting for the server. Time in which a route has the request no longer counts as idle.

`HttpIdleTest` shows it. It costs nothing: routes bound how many requests wait, and for how long.
