"""Requests to a sidelog cluster over HTTP, with failover between its nodes."""

import errno
import json
import socket
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import closing, contextmanager
from http.client import HTTPConnection, HTTPException, HTTPResponse, IncompleteRead
from typing import Any, BinaryIO, TypeVar
from urllib.parse import quote, urlencode, urlsplit

# A tail sends a line every 2 s. The timeout doubles with each expiry, because an upload can wait in a queue.
MIN_SOCKET_TIMEOUT_S = 5.0
RETRY_TIMEOUT_S = 300.0
RETRY_DELAY_S = 0.2
RETRYABLE_CODES = {"unavailable", "timeout", "overloaded", "not_leader", "replica_not_found", "damaged", "job_paused"}

Result = TypeVar("Result")


class SidelogError(Exception):
    """An error response, or the error line that ends a tail."""

    def __init__(self, error: Mapping[str, Any]) -> None:
        super().__init__(f"{error['code']}: {error['message']}")
        self.code: str = error["code"]


def is_retryable(error: Exception) -> bool:
    """Tells the failure of a node or a connection from that of the request or a local file."""
    if isinstance(error, SidelogError):
        return error.code in RETRYABLE_CODES
    if isinstance(error, OSError) and error.errno in (errno.EHOSTUNREACH, errno.ENETUNREACH):
        return True
    return isinstance(error, (ConnectionError, TimeoutError, socket.gaierror, IncompleteRead))


class Group:
    """One group, reached through any of addresses."""

    def __init__(self, addresses: list[str], name: str) -> None:
        self.addresses = list(addresses)
        self.path = "/v1/groups/" + quote(name, safe="")
        self.socket_timeout_s = MIN_SOCKET_TIMEOUT_S
        self.last_response_time = time.monotonic()
        # The IDs of the first response keep every request from reaching another cluster, or a later group of the same name.
        self.pinned_ids: dict[str, int | str] = {}

    def run_with_retries(self, operation: Callable[[], Result]) -> Result:
        """Repeats the idempotent operation until no request has succeeded for RETRY_TIMEOUT_S."""
        self.last_response_time = time.monotonic()
        while True:
            address = self.addresses[0]
            try:
                return operation()
            except (SidelogError, OSError, HTTPException) as error:
                if not is_retryable(error) or time.monotonic() - self.last_response_time > RETRY_TIMEOUT_S:
                    raise
                if isinstance(error, TimeoutError):
                    self.socket_timeout_s *= 2
                if self.addresses[0] == address:  # A nested call may have left it already.
                    self.addresses.append(self.addresses.pop(0))
                time.sleep(RETRY_DELAY_S)

    @contextmanager
    def open_response(
        self, method: str, suffix: str, headers: Mapping[str, str] | None = None, body: BinaryIO | None = None, **parameters: int
    ) -> Iterator[HTTPResponse]:
        """Makes one attempt and follows its redirects, whose number the nodes limit."""
        url = urlsplit(f"http://{self.addresses[0]}{self.path}{suffix}?{urlencode(self.pinned_ids | parameters)}")
        while True:
            with closing(HTTPConnection(url.netloc, timeout=self.socket_timeout_s, blocksize=1 << 20)) as connection:
                if body is not None:
                    body.seek(0)
                connection.request(method, f"{url.path}?{url.query}", body, headers or {})
                response = connection.getresponse()
                if response.status == 307:
                    url = urlsplit(response.headers["Location"])
                    continue
                if response.status >= 400:
                    raise SidelogError(json.load(response))
                self.socket_timeout_s = MIN_SOCKET_TIMEOUT_S
                try:
                    yield response
                finally:
                    self.last_response_time = time.monotonic()
                return

    def request_json(
        self, method: str, suffix: str = "", headers: Mapping[str, str] | None = None, body: BinaryIO | None = None, **parameters: int
    ) -> dict[str, Any]:
        """Returns the response to an idempotent request. The first one must create the group or get its status."""

        def send_request() -> dict[str, Any]:
            with self.open_response(method, suffix, headers, body, **parameters) as response:
                result = dict(json.load(response))
            if not self.pinned_ids:
                self.pinned_ids["group_id"] = result["group_id"]
            if cluster_id := response.headers["Sidelog-Cluster-Id"]:  # A node that is starting or stopping omits it.
                self.pinned_ids.setdefault("cluster_id", cluster_id)
            return result

        return self.run_with_retries(send_request)
