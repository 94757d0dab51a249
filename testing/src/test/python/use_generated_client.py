"""Calls every customer endpoint through the client that OpenAPI Generator creates from docs/openapi.yaml.

Arguments: the client's directory, a node's URL in jurisdiction eu, and an admin's CA, certificate and key files.
"""

import base64
import sys
import time

CLIENT_DIRECTORY, NODE_URL, CA_FILE, CERT_FILE, KEY_FILE = sys.argv[1:]
sys.path.insert(0, CLIENT_DIRECTORY)

from openapi_client import (  # noqa: E402
    ApiClient,
    ApiException,
    Configuration,
    DefaultApi,
    Home,
    Operation,
    Rehome,
    Transaction,
)

CUSTOMER_ID = "eu:generated-client"
TIMEOUT_SECONDS = 40
VALUES_BY_KEY = {
    "binary/all bytes?#%+é": bytes(range(256)),
    "empty": b"",
    "json": b'{"a": "b"}',
    "largest": bytes(range(256)) * (16 << 10),
}


def call_with_retries(function, *arguments, **options):
    """Repeats the call while its error is retryable."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            return function(*arguments, **options)
        except ApiException as error:
            if not (error.data and error.data.retryable) or time.monotonic() > deadline:
                raise
            time.sleep(0.05)


def assert_equal(actual, expected):
    assert actual == expected, f"expected {expected!r:.200}, but got {actual!r:.200}"


def assert_error(expected_status, expected_code, function, *arguments, **options):
    try:
        call_with_retries(function, *arguments, **options)
    except ApiException as error:
        assert_equal((error.status, error.data and error.data.code), (expected_status, expected_code))
    else:
        raise AssertionError(f"{function.__name__} succeeded, but status {expected_status} was expected")


def check_records(api):
    for key, value in VALUES_BY_KEY.items():
        written = call_with_retries(
            api.put_record, CUSTOMER_ID, key, value, if_none_match="*", idempotency_key=f"put-{len(value)}"
        )
        response = call_with_retries(api.get_record_with_http_info, CUSTOMER_ID, key)
        entity_tag = f'"{written.version}"'
        assert_equal((response.data, response.headers["ETag"]), (value, entity_tag))
        assert_error(304, None, api.get_record, CUSTOMER_ID, key, if_none_match=entity_tag)
    assert_error(412, "condition_failed", api.put_record, CUSTOMER_ID, "json", b"other", if_match='"99"')
    assert_error(404, "record_not_found", api.get_record, CUSTOMER_ID, "missing")


def check_scans(api):
    first_page = call_with_retries(api.scan, CUSTOMER_ID, limit=3, keys_only=False)
    last_page = call_with_retries(api.scan, CUSTOMER_ID, cursor=first_page.cursor)
    records = first_page.records + last_page.records
    assert_equal({record.key: base64.b64decode(record.value_base64) for record in records}, VALUES_BY_KEY)
    assert_equal(last_page.cursor, None)
    call_with_retries(api.delete_record, CUSTOMER_ID, "largest")
    page = call_with_retries(api.scan, CUSTOMER_ID, limit=1, reverse=True, keys_only=True)
    assert_equal([(record.key, record.value_base64) for record in page.records], [("json", None)])


def check_transactions(api):
    deposit = Transaction(
        operations=[
            Operation(op="add", key="balance", amount=500, min=0),
            Operation(op="put", key="ledger/1", value_base64="AP8=", if_absent=True),
            Operation(op="get", key="ledger/1"),
        ]
    )
    result = call_with_retries(api.transact, CUSTOMER_ID, deposit, idempotency_key="pay-1")
    assert_equal((result.results[0].value, result.results[2].value_base64), ("500", "AP8="))
    assert_equal(call_with_retries(api.transact, CUSTOMER_ID, deposit, idempotency_key='"pay-1"'), result)


def check_placement_and_erasure(api):
    epoch = call_with_retries(api.get_customer, CUSTOMER_ID).epoch
    call_with_retries(api.rehome, CUSTOMER_ID, epoch, Rehome(home="eu-2", pinned=True))
    placement = call_with_retries(api.get_customer, CUSTOMER_ID)
    assert_equal((placement.home, placement.pinned), ("eu-2", True))
    assert_error(400, "invalid_argument", api.start_move, CUSTOMER_ID, placement.epoch, Home(home="eu-3"))
    move = call_with_retries(api.erase_customer, CUSTOMER_ID, placement.epoch)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while move.state != "done" and time.monotonic() < deadline:
        time.sleep(0.05)
        move = call_with_retries(api.get_move, CUSTOMER_ID, move.move_id, consistency="quorum")
    assert_equal(move.state, "done")
    assert_equal(move.receipt.move_id, move.move_id)
    assert_error(412, "condition_failed", api.abort_move, CUSTOMER_ID, move.move_id)


def main():
    configuration = Configuration(host=NODE_URL, ssl_ca_cert=CA_FILE, cert_file=CERT_FILE, key_file=KEY_FILE)
    configuration.proxy = None
    api = DefaultApi(ApiClient(configuration))
    call_with_retries(api.create_customer, CUSTOMER_ID, Home(home="eu-1"), idempotency_key="create")
    check_records(api)
    check_scans(api)
    check_transactions(api)
    check_placement_and_erasure(api)


main()
