"""Runs programs and waits for conditions."""
import subprocess
import time


def run_command(*arguments, **options):
    """Returns the standard output, and raises an exception unless the exit code is 0."""
    return subprocess.run(list(map(str, arguments)), check=True, text=True, stdout=subprocess.PIPE, **options).stdout


def wait_until(condition, timeout_seconds, description):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_seconds} s for {description}")
        time.sleep(0.1)
