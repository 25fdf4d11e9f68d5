"""Calls to the cluster under test, through any gateway that answers."""

import configparser
import itertools
import json
import logging
import subprocess
import time
from typing import Any

from options import Options

Document = dict[str, Any]

REQUEST_TIMEOUT_SECONDS = 10
RETRY_SECONDS = 1.0
FINAL_ERRORS = ["ConditionalCheckFailedException", "ResourceInUseException"]
TRIES_PER_LOG_LINE = 30


class StallError(Exception):
    """A wait has made no progress for --stall-timeout."""


def check_progress(started_at: float, stall_timeout: float, description: str) -> None:
    """Raises `StallError` if the Unix time `started_at` is more than `stall_timeout` seconds ago."""
    if time.time() - started_at > stall_timeout:
        raise StallError(f"no progress within --stall-timeout={stall_timeout:g} s: {description}")


class Database:
    def __init__(self, options: Options) -> None:
        self._coppice = options.coppice
        self._stall_timeout = options.stall_timeout
        self._credentials_file = options.key_directory / "credentials"
        self._ca_file = options.get_ca_file()
        self._endpoints = options.list_endpoints() + options.list_fallback_endpoints()
        credentials = configparser.ConfigParser(interpolation=None)
        credentials.read_string(self._credentials_file.read_text(encoding="utf-8-sig"))
        profile = credentials[credentials.sections()[0]]
        self._user = f"{profile['aws_access_key_id']}:{profile['aws_secret_access_key']}"

    def call_operation(self, operation: str, parameters: Document) -> Document | None:
        """Repeats an idempotent DynamoDB call until it is answered. Returns None for one of `FINAL_ERRORS`."""
        started_at = time.time()
        for try_count, endpoint in enumerate(itertools.cycle(self._endpoints), 1):
            result = self._send_request(endpoint, operation, parameters)
            if result.returncode == 0:
                response: Document = json.loads(result.stdout)
                return response
            if any(name in result.stdout for name in FINAL_ERRORS):
                break
            check_progress(started_at, self._stall_timeout, f"{operation}: {(result.stdout or result.stderr)[:200]}")
            if try_count % TRIES_PER_LOG_LINE == 0:
                logging.info("%s has failed %d times: %.200s", operation, try_count, result.stdout or result.stderr)
            time.sleep(RETRY_SECONDS)
        return None

    def run_command(self, *arguments: str, endpoint_count: int | None = None) -> Document | None:
        """Returns the JSON of a `coppice` command, or None if it fails on the first `endpoint_count` gateways."""
        for endpoint in self._endpoints[:endpoint_count]:
            flags = ["--json", f"--endpoint={endpoint}", f"--credentials-file={self._credentials_file}"]
            flags.append(f"--ca-file={self._ca_file}")
            result = subprocess.run([self._coppice, *arguments, *flags], capture_output=True, text=True)
            if result.returncode == 0:
                response: Document = json.loads(result.stdout)
                return response
        logging.info("coppice %s failed: %s", arguments[0], result.stderr.strip()[-600:])
        return None

    def _send_request(self, endpoint: str, operation: str, parameters: Document) -> subprocess.CompletedProcess[str]:
        # Standard input keeps the secret key out of the process list.
        configuration = f"user = {json.dumps(self._user)}\ndata-binary = {json.dumps(json.dumps(parameters))}\n"
        command = ["curl", "--silent", "--show-error", "--fail-with-body", "--noproxy", "*", "--config", "-"]
        command += ["--max-time", str(REQUEST_TIMEOUT_SECONDS), "--aws-sigv4", "aws:amz:us-east-1:dynamodb"]
        command += ["--header", f"X-Amz-Target: DynamoDB_20120810.{operation}", "--cacert", str(self._ca_file)]
        command += ["--header", "Content-Type: application/x-amz-json-1.0", endpoint]
        return subprocess.run(command, input=configuration, capture_output=True, text=True)
