"""Writes through the first URL and reads through the second, with both recipes of docs/clients.md."""

import sys

from psycopg_pool import ConnectionPool

with ConnectionPool(sys.argv[1], kwargs={"autocommit": True, "prepare_threshold": None}) as writers, ConnectionPool(
    sys.argv[2], kwargs={"prepare_threshold": None}
) as readers:
    with writers.connection() as connection:
        (customer_id,) = connection.execute(
            "INSERT INTO customers (name) VALUES ('Edsger') RETURNING customer_id"
        ).fetchone()

    for order_id in range(1, 201):
        with writers.connection() as connection:
            connection.execute("INSERT INTO orders (customer_id, order_id) VALUES (%s, %s)", (customer_id, order_id))
            token = connection.info.parameter_status("lockstep.token")
            assert token

        with readers.connection() as connection:
            if order_id % 2 == 0:
                connection.execute("SELECT set_config('lockstep.session', %s, false)", [token])
            else:
                connection.execute("SET LOCAL lockstep.read_consistency = 'latest'")
            query = "SELECT order_id FROM order_history WHERE customer_id = %s ORDER BY order_id DESC LIMIT 1"
            newest = connection.execute(query, [customer_id]).fetchone()
            assert newest == (order_id,), f"read {newest} after writing order {order_id}"
