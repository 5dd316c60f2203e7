"""A web shop on `septet wallet serve`: its checkout page, its scoped tokens over TLS, and its webhooks."""

import json
import os
import queue
import ssl
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from http.client import HTTPSConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest
from playwright.sync_api import Page, expect
from standardwebhooks import Webhook

from network import Network
from pages import TIMEOUT_MS, Consoles, check_page

MERCHANT, CUSTOMER = 901, 902
MARKUP_MEMO = '<img src=x onerror="alert(1)"> & <b>2 coffees</b>'


class Receiver(ThreadingHTTPServer):
    """Answers each webhook with `status`, and puts that status, the headers and the body in `attempts`."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), WebhookHandler)
        self.status = 204
        self.attempts: queue.Queue[tuple[int, dict[str, str], bytes]] = queue.Queue()


class WebhookHandler(BaseHTTPRequestHandler):
    server: Receiver

    def do_POST(self) -> None:
        status, length = self.server.status, int(self.headers["content-length"])
        body = self.rfile.read(length)
        # The shop can be killed during a request.
        if len(body) == length:
            self.server.attempts.put((status, dict(self.headers), body))
        self.send_response(status)
        self.end_headers()


class Shop:
    def __init__(self, network: Network, receiver: Receiver) -> None:
        self.network, self.receiver = network, receiver
        self.directory = network.directory / f"wallet-{MERCHANT}"
        self.certificate, self.key = network.directory / "shop.crt", network.directory / "shop.key"
        self.address = ""
        command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=shop"
        options = ["-addext", "subjectAltName=IP:127.0.0.1", "-out", str(self.certificate), "-keyout", str(self.key)]
        subprocess.run([*command.split(), *options], check=True, capture_output=True)

    @contextmanager
    def run_server(self) -> Iterator[None]:
        """Start the server, and end it with SIGKILL."""
        command = [os.environ["SEPTET_BINARY"], "--json", "wallet", f"--wallet={self.directory}", "serve"]
        command += ["--listen=127.0.0.1:0", f"--tls-certificate={self.certificate}", f"--tls-key={self.key}"]
        command.append(f"--webhook-url=http://127.0.0.1:{self.receiver.server_port}/")
        with subprocess.Popen(command, env=self.network.get_environment(), stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout
                self.address = json.loads(process.stdout.readline())["url"].removeprefix("https://")
                yield
            finally:
                process.kill()

    def send_call(self, method: str, path: str, body: object = None, token: str | None = None) -> Any:
        """Return the response's body. The default token is the main one."""
        connection = HTTPSConnection(self.address, context=ssl.create_default_context(cafile=self.certificate))
        headers = {"Authorization": f"Bearer {token or (self.directory / 'shop-token').read_text()}"}
        connection.request(method, f"/v1/{path}", json.dumps(body) if body else None, headers)
        return json.load(connection.getresponse())

    def wait_for_event(self, status: int, event_type: str, request_id: str) -> tuple[str, Any]:
        """Verify webhooks with the official library, and return the id and the data of the first that matches."""
        while True:
            actual_status, headers, body = self.receiver.attempts.get(timeout=TIMEOUT_MS / 1000)
            event = Webhook((self.directory / "webhook-secret").read_text()).verify(body, headers)
            if (actual_status, event["type"], event["data"].get("id")) == (status, event_type, request_id):
                return headers["webhook-id"], event["data"]


@pytest.fixture(scope="module")
def shop() -> Iterator[Shop]:
    """Use a separate devnet, because other tests exhaust the makers' daily limits on the shared one."""
    with tempfile.TemporaryDirectory() as directory, Receiver() as receiver:
        network = Network(Path(directory))
        with network.run_devnet():
            for number in (MERCHANT, CUSTOMER):
                network.fund_wallet(number, bank=1, reference=f"web-shop-{number}")
            threading.Thread(target=receiver.serve_forever, daemon=True).start()
            yield Shop(network, receiver)
            receiver.shutdown()


@pytest.fixture
def page(consoles: Consoles) -> Iterator[Page]:
    page = consoles.create_page(viewport={"width": 360, "height": 740}, ignore_https_errors=True)
    yield page
    page.context.close()


def test_checkout_page_shows_a_payment_live(shop: Shop, page: Page) -> None:
    with shop.run_server():
        request = shop.send_call("PUT", "requests/internal-name", {"minor_units": 1250, "memo": MARKUP_MEMO})
        # Safari 15 lacks this function.
        page.add_init_script("delete AbortSignal.timeout")
        page.goto(f"https://{shop.address}{request['checkout_path']}")
        check_page(page, "checkout-open", "Waiting for your payment")
        expect(page.get_by_role("main")).to_contain_text("12.50")
        expect(page.get_by_role("main")).to_contain_text(MARKUP_MEMO)
        expect(page.get_by_role("img", name="QR code")).to_be_visible()
        assert "internal-name" not in page.content()
        uri = page.get_by_role("link", name="Open in your wallet").get_attribute("href")
        assert uri == request["uri"]

        shop.network.run_wallet_command(CUSTOMER, "pay", uri)
        check_page(page, "checkout-paid", "Paid. Thank you.")
        expect(page.get_by_role("img", name="QR code")).to_be_hidden()
        assert shop.wait_for_event(204, "request.paid", "internal-name")[1]["received_minor_units"] == 1250
        assert shop.send_call("POST", "requests/internal-name/cancel")["code"] == "already_paid"
        for path in ("internal-name", "0" * 32):
            response = page.goto(f"https://{shop.address}/checkout/{path}")
            assert response
            assert response.status == 404
        check_page(page, "checkout-unknown", "There is no such payment request.")


def test_payment_of_a_cancelled_request_is_reported_after_a_crash(shop: Shop, page: Page) -> None:
    shop.receiver.status = 500
    with shop.run_server():
        request = shop.send_call("PUT", "requests/cancelled", {"minor_units": 300})
        page.goto(f"https://{shop.address}{request['checkout_path']}")
        cancelled_request = shop.send_call("POST", "requests/cancelled/cancel")
        check_page(page, "checkout-cancelled", "The shop has cancelled this request.")
        expect(page.get_by_role("img", name="QR code")).to_be_hidden()
        assert shop.send_call("GET", "requests?status=cancelled") == {"requests": [cancelled_request]}
        assert shop.send_call("GET", "requests?after=cancelled") == {"requests": []}
        assert shop.send_call("GET", "requests?status=canceled")["code"] == "invalid_input"

        shop.network.run_wallet_command(CUSTOMER, "pay", request["uri"])
        check_page(page, "checkout-paid-late", "Your payment arrived after this request was cancelled.")
        event_id, data = shop.wait_for_event(500, "request.paid", "cancelled")
        assert (data["status"], data["is_cancelled"]) == ("paid", True)
        assert shop.send_call("GET", "status")["pending_event_count"] >= 2
    shop.receiver.status = 204
    with shop.run_server():
        assert shop.wait_for_event(204, "request.paid", "cancelled") == (event_id, data)
        deadline = time.monotonic() + TIMEOUT_MS / 1000
        while shop.send_call("GET", "status")["pending_event_count"] > 0:
            assert time.monotonic() < deadline
            time.sleep(0.1)


def test_till_can_only_sell(shop: Shop) -> None:
    with pytest.raises(RuntimeError, match="needs --tls-certificate"):
        shop.network.run_wallet_command(MERCHANT, "serve", "--listen=0.0.0.0:0")
    with shop.run_server():
        error = shop.send_call("POST", "tokens", {"id": "till", "scopes": ["sell", "admin"]})
        assert error["code"] == "invalid_input"
        assert "`admin`, expected one of `sell`" in error["message"]
        assert shop.send_call("GET", "tokens") == {"tokens": []}
        secret = shop.send_call("POST", "tokens", {"id": "till", "scopes": ["sell"]})["secret"]
        assert shop.send_call("GET", "tokens") == {"tokens": [{"id": "till", "scopes": ["sell"]}]}
        assert shop.send_call("PUT", "requests/till", {"minor_units": 1}, secret)["status"] == "open"
        for call in ("PUT refunds/1", "PUT withdrawals/1", "GET status", "POST tokens", "DELETE tokens/till"):
            method, path = call.split()
            assert shop.send_call(method, path, token=secret)["code"] == "forbidden", call
        shop.send_call("DELETE", "tokens/till")
        assert shop.send_call("GET", "requests/till", token=secret)["code"] == "unauthenticated"
