#!/usr/bin/env python3
"""Says whether a crowd is expected near a point in the next 15 minutes.

    THRONG_URL=http://127.0.0.1:PORT THRONG_KEY=... \\
        python3 examples/crowd_alert.py --lon 10.0 --lat 45.0 --radius 800 --over 2000

It shows what every client should do: wait when told to, report errors in the gateway's words,
and never read missing, lost or withheld data as zero. It needs only the standard library.
If the gateway has no public certificate, set SSL_CERT_FILE to the operator's ca.pem.
"""

import argparse
import json
import os
import sys
import time
import urllib.error
import urllib.request

ATTEMPTS = 5
TIMEOUT_SECONDS = 30


def reason(refusal):
    """The gateway's words. A load balancer in front of it has errors of its own."""
    if refusal.headers.get_content_type() == "application/problem+json":
        return json.load(refusal)["detail"]
    return refusal.reason


def count(url, key, question):
    """Asks /v1/count. A busy gateway (429, 503) says how long to wait before asking again."""
    request = urllib.request.Request(
        url.rstrip("/") + "/v1/count",
        data=json.dumps(question).encode(),
        headers={"Authorization": f"Bearer {key}", "Content-Type": "application/json"},
    )
    for attempt in range(1, ATTEMPTS + 1):
        try:
            with urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS) as response:
                return json.load(response)
        except urllib.error.HTTPError as refusal:
            if refusal.code not in (429, 503) or attempt == ATTEMPTS:
                sys.exit(f"HTTP {refusal.code}: {reason(refusal)}")
            time.sleep(int(refusal.headers.get("Retry-After", 1)))
        except OSError as failure:
            sys.exit(f"no answer from {url}: {failure}")


def is_short(caveats):
    """Whether reports may have been lost, so that even the bounds can be too low."""
    if caveats["complete"] is not None:
        return not caveats["complete"]
    return caveats["coverage"] is None or caveats["coverage"] < 0.99


def is_withheld(numbers, caveats):
    """Whether an estimate is null because too few are there, not because too little is known."""
    few = caveats["withheld_at_most"] > 0 or numbers["max"] == 0
    return few and numbers["min"] == 0


def describe(point):
    """One point of a series, in words."""
    if point["count"] is None:
        return "no data"
    if not is_short(point):
        return numbers_of(point)
    known = numbers_of(point) if point.get("estimate") else f"at least {point['min']:,.0f}"
    return f"{known}; some reports may have been lost"


def numbers_of(point):
    if "estimate" not in point:  # stored by a release that had none
        return f"{point['count']:,.0f} ({point['min']:,.0f} to {point['max']:,.0f})"
    estimate = point["estimate"]
    if estimate is None:
        why = "withheld" if is_withheld(point, point) else "no estimate"
        return f"{why}, at most {point['max']:,.0f}"
    up_to = "or more" if estimate["high"] is None else f"to {estimate['high']:,}"
    return f"{estimate['value']:,} ({estimate['low']:,} {up_to})"


def verdict(answer, threshold):
    """Goes by the estimate of the peak, and calls nothing calm that its range leaves in doubt."""
    if answer["peak"]["count"] is None:
        return "UNKNOWN: there is no recent data"
    peak = answer["peak"].get("estimate")
    if peak and peak["value"] > threshold:
        return f"CROWD: about {peak['value']:,} people"
    if is_short(answer):
        return "UNKNOWN: some reports may have been lost"
    if answer["clipped"]:
        return "UNKNOWN: part of the circle is outside the service area"
    if not peak and not is_withheld(answer["peak"], answer):
        return "UNKNOWN: there is no forecast"
    most = peak["high"] if peak else answer["peak"]["max"]
    if most > threshold:
        return f"UNKNOWN: up to {most:,} people may be there"
    return f"CALM: no more than {threshold:,} people are expected"


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--lon", type=float, required=True)
    parser.add_argument("--lat", type=float, required=True)
    parser.add_argument("--radius", type=float, default=500, help="in metres (default: 500)")
    parser.add_argument("--over", type=int, required=True, help="how many people make a crowd")
    args = parser.parse_args()
    url, key = os.environ.get("THRONG_URL"), os.environ.get("THRONG_KEY")
    if not url or not key:
        parser.error("set THRONG_URL to the address of a gateway, and THRONG_KEY to your API key")

    circle = {"type": "Circle", "center": [args.lon, args.lat], "radius": args.radius}
    answer = count(url, key, {"area": circle, "from": "-5m", "to": "+15m", "step": "1m"})
    for point in answer["series"]:
        kind = "predicted" if point["predicted"] else "counted"
        print(f"{point['time']}  {kind:9}  {describe(point)}")
    print(verdict(count(url, key, {"area": circle, "to": "+15m"}), args.over))


if __name__ == "__main__":
    main()
