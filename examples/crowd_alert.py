#!/usr/bin/env python3
"""Warns when a crowd is near a point, or is expected there in the next 15 minutes.

    THRONG_URL=http://127.0.0.1:PORT THRONG_KEY=... \\
        python3 examples/crowd_alert.py --lon 10.0 --lat 45.0 --radius 800 --over 2000

It shows what every client of /v1/watch should do: resume after the last event, wait when told
to, and never read missing, lost or withheld data as calm. It needs only the standard library.
THRONG_URL may list several gateways, with spaces between them.
If a gateway has no public certificate, set SSL_CERT_FILE to the operator's ca.pem.
"""

import argparse
import http.client
import itertools
import json
import os
import sys
import time
import urllib.error
import urllib.request

# A gateway sends something every 15 seconds.
SILENCE_SECONDS = 45


class RefusedError(Exception):
    """An HTTP error, before a stream or as its last event."""

    def __init__(self, status, detail, wait=1):
        super().__init__(f"HTTP {status}: {detail}")
        self.passing = status == 429 or status >= 500
        self.wait = wait


def connect(url, key, question, last_id):
    request = urllib.request.Request(
        url.rstrip("/") + "/v1/watch",
        data=json.dumps(question).encode(),
        headers={
            "Authorization": f"Bearer {key}",
            "Content-Type": "application/json",
            "Last-Event-ID": last_id,
        },
    )
    try:
        return urllib.request.urlopen(request, timeout=SILENCE_SECONDS)
    except urllib.error.HTTPError as error:
        # A load balancer in front of the gateway has errors of its own.
        own = error.headers.get_content_type() == "application/problem+json"
        detail = json.load(error)["detail"] if own else error.reason
        raise RefusedError(error.code, detail, int(error.headers.get("Retry-After", 1))) from error


def events(stream):
    """Gives each epoch's id, with its answer if the alert has changed, or else None."""
    fields = {}
    for line in stream:
        if line != b"\n":
            name, _, value = line.partition(b":")
            fields[name] = value.strip()
            continue
        data = json.loads(fields.get(b"data", b"null"))
        if fields.get(b"event") == b"error":
            raise RefusedError(data["status"], data["detail"])
        if b"id" in fields:
            yield fields[b"id"].decode(), data
        fields = {}
    raise ConnectionError("the stream has ended")


def verdict(answer):
    """A watch starts out calm, so a first event with no answer says that it is."""
    if answer is None:
        return "CALM: no crowd is there or expected"
    now, ahead = answer["alert"]["present"], answer["alert"]["forecast"]
    if now["state"] == "above":
        return f"CROWD: about {now['estimate']['value']:,} phones are there"
    if ahead["state"] == "above":
        return f"CROWD: about {ahead['estimate']['value']:,} phones are expected"
    for level, verb in (now, "be there"), (ahead, "come"):
        if level["state"] == "possible":
            return f"UNKNOWN: up to {level['estimate']['high']:,} phones may {verb}"
    states = {now["state"], ahead["state"]} - {"below"}
    if not states:
        return verdict(None)
    if states == {"withheld"}:
        return f"WITHHELD: too few to count, at most {answer['peak']['max']:,}"
    if "excluded" in states:
        return "UNKNOWN: nobody is counted on excluded ground"
    if "incomplete" in states:
        return "UNKNOWN: phones may be missing from the count"
    return "UNKNOWN: there is no estimate"


def watch(urls, key, question):
    """Gives a line for each change. After a fault it tries the next gateway, and misses nothing."""
    last_id, state, failing = "", None, False
    for url in itertools.cycle(urls):
        try:
            with connect(url, key, question, last_id) as stream:
                for last_id, answer in events(stream):
                    if answer or not state or failing:
                        state = verdict(answer) if answer or not state else state
                        failing = False
                        yield f"{last_id}  {state}"
        except (RefusedError, OSError, http.client.HTTPException) as failure:
            if not getattr(failure, "passing", True):
                sys.exit(str(failure))
            if not failing:
                yield f"UNKNOWN: no counts from {url}: {failure}"
            failing = True
            time.sleep(getattr(failure, "wait", 1))


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--lon", type=float, required=True)
    parser.add_argument("--lat", type=float, required=True)
    parser.add_argument("--radius", type=float, default=500, help="in metres (default: 500)")
    parser.add_argument("--over", type=int, required=True, help="how many phones make a crowd")
    parser.add_argument("--once", action="store_true", help="stop after the first line")
    args = parser.parse_args()
    urls, key = os.environ.get("THRONG_URL", "").split(), os.environ.get("THRONG_KEY")
    if not urls or not key:
        parser.error("set THRONG_URL to the address of a gateway, and THRONG_KEY to your API key")

    circle = {"type": "Circle", "center": [args.lon, args.lat], "radius": args.radius}
    for line in watch(urls, key, {"area": circle, "to": "+15m", "above": args.over}):
        print(line, flush=True)
        if args.once:
            break


if __name__ == "__main__":
    main()
