"""Clients beside the recorder's: some replace all rows of a table in a transaction, and others insert unique keys."""
import collections
import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg

RETRYABLE_STATES = {"40001", "53000", "55P03", "57P01", "57P03"}
COLUMNS = "(group_id bigint, id bigint, version bigint, PRIMARY KEY (group_id, id))"
REFILL_CLIENT_COUNT = 5
INSERT_CLIENT_COUNT = 10
REFILL_ROW_COUNT = 200


def classify_error(error):
    if error.sqlstate in RETRYABLE_STATES:
        return "refused"
    if isinstance(error, psycopg.OperationalError) and (error.sqlstate or "08").startswith("08"):
        return "unknown"
    raise AssertionError(f"undocumented SQLSTATE {error.sqlstate}: {error}")


def refill_table(connection, table, version, generator):
    """Returns the outcome of a transaction that gives the table new rows with that version."""
    removals = [
        [f"DROP TABLE {table}", f"CREATE TABLE {table} {COLUMNS}"],
        [f"TRUNCATE {table}"],
        [f"ALTER TABLE {table} DROP COLUMN version", f"ALTER TABLE {table} ADD COLUMN version bigint"],
    ]
    upsert = (
        f"INSERT INTO {table} VALUES {','.join(f'(1, {key}, {version})' for key in range(REFILL_ROW_COUNT))} "
        "ON CONFLICT (group_id, id) DO UPDATE SET version = excluded.version"
    )
    ending = generator.choice([["COMMIT"], ["ROLLBACK"], ["SELECT 1 / 0"], []])
    for statement in ["BEGIN", *generator.choice(removals), upsert, *ending]:
        try:
            connection.execute(statement)
        except psycopg.errors.DivisionByZero:
            break
        except psycopg.Error as error:
            outcome = classify_error(error)
            return outcome if statement == "COMMIT" else "refused"
    return "committed" if ending == ["COMMIT"] else "rolled back"


class TableClients:
    def __init__(self, nodes, seed):
        self.nodes = nodes
        self.stop_event = threading.Event()
        tables = {f"refilled_{index}": self.run_refills for index in range(REFILL_CLIENT_COUNT)}
        tables |= {f"inserted_{index}": self.run_inserts for index in range(INSERT_CLIENT_COUNT)}
        with nodes[0].open_connection() as connection:
            for table in tables:
                connection.execute(f"CREATE TABLE {table} {COLUMNS}")
        executor = ThreadPoolExecutor(len(tables))
        self.futures = {
            table: executor.submit(method, table, random.Random(f"{seed} {table}")) for table, method in tables.items()
        }

    def run_refills(self, table, generator):
        outcome_counts = collections.Counter()
        possible_contents = [[]]
        for version in itertools.count():
            is_last_check = self.stop_event.wait(1)
            connection = None
            try:
                connection = generator.choice(self.nodes).open_connection()
                rows = connection.execute(f"SELECT id, version FROM {table} WHERE group_id = 1 ORDER BY id").fetchall()
                if rows not in possible_contents:
                    expected_rows = [contents[:1] for contents in possible_contents]
                    raise AssertionError(f"{len(rows)} rows begin with {rows[:1]}, expected one of {expected_rows}")
                if is_last_check:
                    return outcome_counts
                outcome = refill_table(connection, table, version, generator)
                outcome_counts[outcome] += 1
                if outcome == "committed":
                    possible_contents.clear()
                if outcome in ("committed", "unknown"):
                    possible_contents.append([(key, version) for key in range(REFILL_ROW_COUNT)])
            except psycopg.Error as error:
                classify_error(error)
                if is_last_check:
                    raise
            finally:
                if connection:
                    connection.close()

    def run_inserts(self, table, generator):
        outcomes = []
        while not self.stop_event.wait(0.2):
            try:
                with generator.choice(self.nodes).open_connection() as connection:
                    while not connection.closed and not self.stop_event.wait(0.2):
                        try:
                            connection.execute(f"INSERT INTO {table} VALUES ({len(outcomes)}, 0, 0)")
                            outcomes.append("committed")
                        except psycopg.Error as error:
                            outcomes.append(classify_error(error))
            except psycopg.Error as error:
                classify_error(error)
        with self.nodes[0].open_connection() as connection:
            stored_keys = {key for key, in connection.execute(f"SELECT group_id FROM {table}")}
        for key, outcome in enumerate(outcomes):
            if outcome != "unknown" and (key in stored_keys) != (outcome == "committed"):
                raise AssertionError(f"the insert of key {key} was {outcome}, which the table contradicts")
        return collections.Counter(outcomes)

    def finish_clients(self):
        """Prints each client's outcomes, and returns whether all have committed something and passed their checks."""
        self.stop_event.set()
        for table, future in self.futures.items():
            print(f"{table}: {future.exception() or future.result()!r}")
        return all(not future.exception() and future.result()["committed"] for future in self.futures.values())
