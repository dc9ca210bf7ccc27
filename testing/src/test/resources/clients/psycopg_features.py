"""Exercises psycopg 3 against the server at the URL in the first argument."""

import datetime
import decimal
import sys
import uuid

import psycopg
from psycopg.types import TypeInfo
from psycopg.types.json import Jsonb

INSERT_ORDER = "INSERT INTO orders (customer_id, order_id) VALUES (%s, %s)"


def check_types(connection):
    values = (
        True,
        1,
        70_000,
        2**40,
        1.5,
        decimal.Decimal("-12.30"),
        b"\x00\xff",
        uuid.UUID(int=7),
        [1, None],
        datetime.date(2030, 1, 2),
        datetime.datetime(2030, 1, 2, 3, 4, 5, 6),
        datetime.timedelta(days=1, seconds=2),
        datetime.datetime(2030, 1, 2, tzinfo=datetime.timezone.utc),
        "naïve",
    )
    for binary in (False, True):
        query = "SELECT " + ", ".join(["%b" if binary else "%t"] * len(values))
        row = connection.execute(query, values, binary=binary).fetchone()
        assert row == values, row
        assert connection.execute("SELECT %s", [Jsonb({"a": [1]})], binary=binary).fetchone() == ({"a": [1]},)
    assert TypeInfo.fetch(connection, "uuid").array_oid == 2951


def check_transactions(connection):
    connection.execute("INSERT INTO customers VALUES (%s, %s)", (2, "Grace"))
    connection.cursor().executemany(INSERT_ORDER, [(2, order_id) for order_id in range(1, 9)])
    try:
        with connection.transaction():
            connection.execute(INSERT_ORDER, (2, 9))
            connection.execute(INSERT_ORDER, (2, 1))
        raise AssertionError("expected UniqueViolation")
    except psycopg.errors.UniqueViolation as error:
        assert error.diag.constraint_name == "orders_pkey"
    connection.commit()
    connection.execute(INSERT_ORDER, (2, 10))
    connection.rollback()
    assert connection.execute("SELECT max(order_id) FROM orders WHERE customer_id = %s", [2]).fetchone() == (8,)


def check_server_cursor(connection):
    with connection.cursor("history") as cursor:
        cursor.execute("SELECT order_id FROM order_history WHERE customer_id = %s ORDER BY order_id DESC", [2])
        assert cursor.fetchmany(2) == [(8,), (7,)]
        assert len(cursor.fetchall()) == 6


def check_copy(connection):
    rows = [(21, "tab\there"), (22, "line\nbreak")]
    connection.execute("SET LOCAL lockstep.atomicity = 'per_key'")
    with connection.cursor().copy("COPY customers FROM STDIN") as copy:
        for row in rows:
            copy.write_row(row)
    connection.commit()
    query = "COPY (SELECT * FROM customers WHERE customer_id IN (21, 22) ORDER BY 1) TO STDOUT (FORMAT binary)"
    with connection.cursor().copy(query) as copy:
        copy.set_types(["int8", "text"])
        assert list(copy.rows()) == rows


with psycopg.connect(sys.argv[1]) as shared_connection:
    for check in (check_types, check_transactions, check_server_cursor, check_copy):
        check(shared_connection)
        shared_connection.commit()
