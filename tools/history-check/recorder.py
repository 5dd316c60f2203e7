"""Runs commands and HTTP requests, and appends each with its response to the record as one JSON line."""

from __future__ import annotations

import http.client
import json
import os
import subprocess
import threading
import time
import traceback
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

# A function, followed by its arguments.
Task = tuple[Callable[..., object], *tuple[object, ...]]

COMMAND_TIMEOUT_S = 330
RETRY_TIMEOUT_S = int(os.environ.get("RETRY_TIMEOUT_S", 240))
ENVIRONMENT = {name: value for name, value in os.environ.items() if not name.startswith("SEPTET_")}
THREAD_LIMITS = {"RAYON_NUM_THREADS": "4", "TOKIO_WORKER_THREADS": "2"}
ENVIRONMENT |= THREAD_LIMITS | {
    "SEPTET_WALLET_PASSPHRASE": "history check passphrase",
    "SEPTET_BACKUP_PASSPHRASE": "history check passphrase",
}


class Connection:
    """One HTTP/1.1 connection."""

    def __init__(self, url: str, timeout_s: float, headers: dict[str, str] | None = None) -> None:
        self.connection, self.headers = (
            http.client.HTTPConnection(urlsplit(url).netloc, timeout=timeout_s),
            headers or {},
        )

    def send_request(
        self, path: str, body: bytes | str | None = None, method: str | None = None
    ) -> tuple[int | str, bytes]:
        """Returns the status and the body. The status is the exception's name if there was no response."""
        try:
            self.connection.request(method or ("POST" if body else "GET"), path, body, self.headers)
            response = self.connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            return type(error).__name__, b""


def get_error_code(result: Any) -> str | None:
    """Returns the error code of a command's result, or None if the command succeeded."""
    return result["error"]["code"] if isinstance(result, dict) and result.get("error") else None


def reports_freeze(result: Any) -> bool:
    """Returns whether a wallet command failed because of a freeze, which leaves a saved payment `pending`."""
    code = get_error_code(result)
    is_frozen = code in ("pending", "partly_paid") and "frozen by a court order" in result["error"]["message"]
    return is_frozen or code == "account_frozen"


def reports_interrupting_hold(result: Any) -> bool:
    """Returns whether a batch has stopped because a new hold left too little for its other rows."""
    return get_error_code(result) == "partly_paid" and "that a court order holds" in result["error"]["message"]


def names_former_operator(result: Any) -> bool:
    """Returns whether a command was refused because the order's recipient was the bank's former operator."""
    return get_error_code(result) == "forbidden" and "former operator" in result["error"]["message"]


class Recorder:
    def __init__(self, path: Path) -> None:
        self.file, self.lock = path.open("w", buffering=1), threading.Lock()

    def write_event(self, event_type: str, **fields: Any) -> None:
        line = json.dumps({"type": event_type, "end": time.time(), **fields})
        with self.lock:
            self.file.write(line + "\n")

    def run_command(self, event_type: str, *words: object, kill_after_s: float | None = None, **fields: Any) -> Any:
        """Runs `septet --json WORDS`, and returns its result or {"error": ...}. SIGKILL follows after kill_after_s."""
        arguments, start = [str(word) for word in words], time.time()
        process = subprocess.Popen(
            ["septet", "--json", *arguments],
            env=ENVIRONMENT,
            text=True,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        failure_code = "unparsable"
        try:
            output, error_output = process.communicate(timeout=kill_after_s or COMMAND_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            process.kill()
            output, error_output = process.communicate()
            failure_code = "killed" if kill_after_s else "hung"
        try:
            result = json.loads(error_output if process.returncode > 0 else output)
        except ValueError:
            result = {"error": {"code": failure_code, "message": (output + error_output)[-600:]}}
        self.write_event(
            event_type,
            start=start,
            words=[word[:70] for word in arguments[:14]],
            exit_status=process.returncode,
            result=result,
            **fields,
        )
        return result

    def post_to_console(self, event_type: str, credentials_path: Path, path: str, body: Any, **fields: Any) -> Any:
        """Calls the operator API, and returns its result or {"error": ...} as a command does."""
        credentials, start = json.loads(credentials_path.read_text()), time.time()
        headers = {"Authorization": f"Bearer {credentials['api_token']}", "Content-Type": "application/json"}
        connection = Connection(credentials["console_url"], 60, headers)
        status, data = connection.send_request(f"/api/v1/{path}", json.dumps(body))
        result = json.loads(data) if isinstance(status, int) else {"code": "unavailable", "message": status}
        result = result if status in (200, 201) else {"error": result}
        self.write_event(event_type, start=start, words=[path], result=result, **fields)
        return result

    def retry_command(self, event_type: str, *words: object, final_codes: Iterable[str] = (), **fields: Any) -> Any:
        """Repeats a command until it succeeds or fails with one of final_codes."""
        deadline = time.time() + RETRY_TIMEOUT_S
        while get_error_code(result := self.run_command(event_type, *words, **fields)) not in (None, *final_codes):
            if time.time() > deadline:
                raise TimeoutError(f"{event_type} failed for {RETRY_TIMEOUT_S} s: {result}")
            time.sleep(1)
        return result

    def start_task(self, function: Callable[..., object], *arguments: object) -> threading.Thread:
        def run_task() -> None:
            try:
                function(*arguments)
            except Exception:
                self.write_event("task_failure", message=traceback.format_exc()[-900:])

        thread = threading.Thread(target=run_task, daemon=True)
        thread.start()
        return thread

    def run_tasks(self, tasks: Iterable[Task]) -> None:
        for thread in [self.start_task(*task) for task in tasks]:
            thread.join()
