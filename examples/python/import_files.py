"""Appends each file to a group as one record. A rerun with the same job ID appends none twice."""

import argparse
import os
import sys
from http.client import HTTPException
from pathlib import Path
from urllib.parse import quote

from sidelog_http import Group, SidelogError


def import_file(group: Group, job_id: str, path: Path) -> None:
    name = quote(os.fsencode(path.name))
    with path.open("rb") as file:
        headers = {
            "Idempotency-Key": f"{quote(job_id, safe='')}/{name}",
            "Sidelog-Metadata": name,
            "Content-Length": str(os.fstat(file.fileno()).st_size),
        }
        result = group.request_json("POST", "/records", headers, file)
    print(result["offset"], "duplicate" if result["duplicate"] else "saved", name, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--addr", default="127.0.0.1:7400", help="HOST:PORT,...")
    parser.add_argument("--job-id", required=True, help="identifies a file, together with its base name")
    parser.add_argument("group")
    parser.add_argument("paths", nargs="+", type=Path)
    arguments = parser.parse_args()
    if len({path.name for path in arguments.paths}) < len(arguments.paths):
        parser.error("two paths have the same base name")
    group = Group(arguments.addr.split(","), arguments.group)
    group.request_json("PUT")
    for path in arguments.paths:
        import_file(group, arguments.job_id, path)


if __name__ == "__main__":
    try:
        main()
    except (SidelogError, OSError, HTTPException) as error:
        sys.exit(f"import_files: {error}")
