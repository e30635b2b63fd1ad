"""Writes each record of a group to a file named by its offset, until the group is sealed."""

import argparse
import base64
import filecmp
import json
import os
import sys
from dataclasses import dataclass
from http.client import HTTPException, IncompleteRead
from pathlib import Path
from typing import Any, BinaryIO
from urllib.parse import quote

from sidelog_http import Group, SidelogError


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@dataclass
class Consumer:
    group: Group
    cursor: str
    next_offset: int
    output_directory: Path

    def follow_group(self) -> None:
        """Runs one tail, and returns at the end of a sealed group."""
        parameters = {"from": self.next_offset, "follow": 1}
        with self.group.open_response("GET", "/records", None, None, **parameters) as response:
            while (line := response.readline()).endswith(b"\n"):
                page = json.loads(line)
                if "error" in page:
                    raise SidelogError(page["error"])
                for record in page["records"]:
                    self.save_record(record)
                if page["records"]:
                    self.save_cursor(page["next_from"])
                if page.get("sealed") and self.next_offset == page["next_offset"]:
                    return
        raise IncompleteRead(line)

    def save_record(self, record: dict[str, Any]) -> None:
        """Is idempotent, because a crash before save_cursor repeats the record. It never replaces a file that has other bytes."""
        path = self.output_directory / f"{record['offset']:020}"
        partial_path = path.with_suffix(".partial")
        with partial_path.open("wb") as file:
            if record["sideloaded"]:
                self.group.run_with_retries(lambda: self.download_remainder(record, file))
            else:
                file.write(base64.b64decode(record["data"]))
            file.flush()
            os.fsync(file.fileno())
        if path.exists() and not filecmp.cmp(partial_path, path, shallow=False):
            partial_path.unlink()
            raise FileExistsError(f"{path} differs from the record at offset {record['offset']} and may be from an earlier group; use another output_directory")
        partial_path.replace(path)

    def download_remainder(self, record: dict[str, Any], file: BinaryIO) -> None:
        headers = {"Range": f"bytes={file.tell()}-"}
        with self.group.open_response("GET", f"/records/{record['offset']}", headers) as response:
            if response.status != 206:  # A node of an earlier release ignores Range.
                file.seek(0)
            while data := response.read(1 << 20):
                file.write(data)
        if file.tell() < record["size_bytes"]:
            raise IncompleteRead(b"", record["size_bytes"] - file.tell())

    def save_cursor(self, next_offset: int) -> None:
        """Lets the group drop the records below next_offset, so it first syncs their directory entries."""
        sync_directory(self.output_directory)
        self.group.request_json("PUT", "/cursors/" + quote(self.cursor, safe=""), offset=next_offset)
        self.next_offset = next_offset
        print(next_offset, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--addr", default="127.0.0.1:7400", help="HOST:PORT,...")
    parser.add_argument("--cursor", required=True, help="stores the next offset; a restart resumes there")
    parser.add_argument("group")
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(exist_ok=True)
    try:
        sync_directory(arguments.output_directory.resolve().parent)
    except PermissionError:  # fsync needs read permission on the parent. On Linux, sync also waits for its writes.
        os.sync()
    group = Group(arguments.addr.split(","), arguments.group)
    status = group.request_json("GET")
    next_offset = status["cursors"].get(arguments.cursor, status["first_offset"])
    consumer = Consumer(group, arguments.cursor, next_offset, arguments.output_directory)
    consumer.save_cursor(next_offset)
    group.run_with_retries(consumer.follow_group)


if __name__ == "__main__":
    try:
        main()
    except (SidelogError, OSError, HTTPException) as error:
        sys.exit(f"consume: {error}")
