"""Small things that every part of a run needs."""

import threading
from datetime import datetime, timezone
from pathlib import Path

HERE = Path(__file__).resolve().parent


def say(*words):
    print(datetime.now(timezone.utc).strftime("%H:%M:%S.%f")[:-4], *words, flush=True)


def in_background(function, *args):
    thread = threading.Thread(target=function, args=args, daemon=True)
    thread.start()
    return thread
