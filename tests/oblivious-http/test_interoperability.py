"""An independent client reproduces the example of RFC 9458, and then talks to real relays and workers."""

import json
import urllib.error
import urllib.request

import pytest
from oblivious_client import SUITE, decode_response, encapsulate_request, encode_request
from pyhpke import KEMKeyPair

from network import Network

GATEWAY_PATH = "/.well-known/ohttp-gateway"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@pytest.fixture(scope="module")
def addresses(network: Network) -> tuple[str, list[str]]:
    """Return the URL of a worker of bank 3, and the relays' resources for it."""
    summary = network.run_command("devnet", "up")
    relays = [service for service in summary["services"] if service["role"] == "relay"]
    return summary["banks"][2]["wallet_urls"][0], [f"http://{relay['address']}/v1/banks/3/0" for relay in relays]


def send_request(url: str, ciphertext: bytes | None = None) -> tuple[str, bytes]:
    request = urllib.request.Request(url, ciphertext, {"Content-Type": "message/ohttp-req"})
    with OPENER.open(request, timeout=60) as response:
        return response.headers["Content-Type"], response.read()


def fetch_key_config(worker_url: str) -> bytes:
    media_type, configs = send_request(worker_url + GATEWAY_PATH)
    assert (media_type, int.from_bytes(configs[:2])) == ("application/ohttp-keys", len(configs) - 2)
    return configs[2:]


def test_reproduces_appendix_a_of_rfc_9458() -> None:
    config = "01002031e1f05a740102115220e9af918f738674aec95f54db6e04eb705aae8e79815500080001000100010003"
    secret_key = "bc51d5e930bda26589890ac7032f70ad12e4ecb37abb1b65b1256c9c48999c73"
    public_key = "4b28f881333e7c164ffc499ad9796f877f4e1051ee6d31bad19dec96c208b472"
    ciphertext = "6374e469135906992e1268c594d2a10c695d858c40a026e7965e7d86b83dd440b2c0185204b4d63525"
    response = "c789e7151fcba46158ca84b04464910d86f9013e404feea014e7be4a441f234f857fbd"
    ephemeral_keys = KEMKeyPair(
        SUITE.kem.deserialize_private_key(bytes.fromhex(secret_key)),
        SUITE.kem.deserialize_public_key(bytes.fromhex(public_key)),
    )
    exchange = encapsulate_request(bytes.fromhex(config), encode_request("GET", "example.com", "/"), ephemeral_keys)
    assert exchange.ciphertext.hex() == "01002000010001" + public_key + ciphertext
    assert decode_response(exchange.decapsulate_response(bytes.fromhex(response))) == (200, b"")


def test_reaches_a_worker_through_each_relay(addresses: tuple[str, list[str]]) -> None:
    worker_url, relay_urls = addresses
    assert len(relay_urls) == 2

    def call_worker(relay_url: str, request: bytes) -> tuple[int, bytes]:
        exchange = encapsulate_request(fetch_key_config(worker_url), request)
        media_type, response = send_request(relay_url, exchange.ciphertext)
        assert media_type == "message/ohttp-res"
        return decode_response(exchange.decapsulate_response(response))

    for url in relay_urls:
        expected_genesis = send_request(worker_url + "/v1/genesis")[1]
        assert call_worker(url, encode_request("GET", "bank.example", "/v1/genesis")) == (200, expected_genesis)
        status, body = call_worker(url, encode_request("POST", "bank.example", "/v1/payments", b"\1" * 1010))
        assert (status, json.loads(body)["code"]) == (400, "malformed_payment")
        assert "1010 bytes" in json.loads(body)["message"]


def test_gets_the_problem_type_of_an_unknown_key(addresses: tuple[str, list[str]]) -> None:
    config = fetch_key_config(addresses[0])
    exchange = encapsulate_request(bytes([config[0] ^ 0x80]) + config[1:], encode_request("GET", "bank.example", "/"))
    with pytest.raises(urllib.error.HTTPError) as error:
        send_request(addresses[0] + GATEWAY_PATH, exchange.ciphertext)
    assert (error.value.code, error.value.headers["Content-Type"]) == (400, "application/problem+json")
    assert json.load(error.value)["type"] == "https://iana.org/assignments/http-problem-types#ohttp-key"
