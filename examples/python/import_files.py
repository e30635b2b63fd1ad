"""Appends each file to a group as one record. A rerun with the same job ID appends none twice."""

import argparse
import os
import shutil
import sys
import tempfile
from http.client import HTTPException
from pathlib import Path
from typing import IO, BinaryIO
from urllib.parse import quote

from sidelog_http import Group, SidelogError


def check_no_writer(file: BinaryIO) -> None:
    """Linux refuses a read lease while a process has the file open for writing. Only its owner and root may ask."""
    if sys.platform == "linux":
        import fcntl

        try:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)
        except BlockingIOError:
            raise OSError(f"{file.name} is open for writing, or on a network file system; --allow-open accepts it") from None
        except PermissionError:
            pass


def copy_complete_file(path: Path, destination: IO[bytes], allows_open: bool) -> None:
    """Fails if the file may be incomplete. Nothing has been sent by then, and every retry sends the same bytes."""
    with path.open("rb") as file:
        before = os.fstat(file.fileno())
        shutil.copyfileobj(file, destination)
        if not allows_open:
            check_no_writer(file)
        after = os.fstat(file.fileno())
    if (before.st_size, before.st_mtime_ns) != (after.st_size, after.st_mtime_ns):
        raise OSError(f"{path} changed while it was read")


def import_file(group: Group, job_id: str, path: Path, allows_open: bool) -> None:
    name = quote(os.fsencode(path.name))
    with tempfile.TemporaryFile() as file:
        copy_complete_file(path, file, allows_open)
        # `sidelog import` sends the same identity, so either program continues a job of the other.
        headers = {
            "Sidelog-Job-Id": quote(job_id),
            "Sidelog-Import-Name": name,
            "Sidelog-Import-Source": quote(os.fsencode(path.parent.resolve() / path.name)),
            "Sidelog-Metadata": name,
            "Content-Length": str(file.tell()),
        }
        result = group.request_json("POST", "/records", headers, file)
    print(result["offset"], "duplicate" if result["duplicate"] else "saved", name, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--addr", default="127.0.0.1:7400", help="HOST:PORT,...")
    parser.add_argument("--job-id", required=True, help="names this import; another ID imports the same files again")
    parser.add_argument("--allow-open", action="store_true", help="accept a file that a process has open for writing")
    parser.add_argument("group")
    parser.add_argument("paths", nargs="+", type=Path)
    arguments = parser.parse_args()
    if len({path.name for path in arguments.paths}) < len(arguments.paths):
        parser.error("two paths have the same base name")
    group = Group(arguments.addr.split(","), arguments.group)
    group.request_json("PUT")
    for path in arguments.paths:
        import_file(group, arguments.job_id, path, arguments.allow_open)


if __name__ == "__main__":
    try:
        main()
    except (SidelogError, OSError, HTTPException) as error:
        sys.exit(f"import_files: {error}")
