"""Reads the files of JSON lines that generators and samplers write."""

import gzip
import json


def read_rows(file):
    """The file may be gzipped. A last line that is still being written is left out."""
    with (gzip.open if str(file).endswith(".gz") else open)(file, "rt") as lines:
        return [json.loads(line) for line in lines if line.endswith("\n")]
