// Exercises node-postgres. It writes through the first URL and reads through the second.
import assert from "node:assert/strict";
import pg from "pg";
import Cursor from "pg-cursor";

const INSERT_ORDER = { name: "insert", text: "INSERT INTO orders (customer_id, order_id, total) VALUES ($1, $2, $3)" };
const SELECT_HISTORY =
  "SELECT order_id, total FROM order_history WHERE customer_id = $1 ORDER BY order_id DESC LIMIT $2";

const [writerUrl, readerUrl] = process.argv.slice(2);
const writers = new pg.Pool({ connectionString: writerUrl, statement_timeout: 60000, lock_timeout: 60000 });
const readers = new pg.Pool({ connectionString: readerUrl, idle_in_transaction_session_timeout: 60000 });
const latestReaders = new pg.Pool({ connectionString: readerUrl, options: "-c lockstep.read_consistency=latest" });

writers.on("connect", (client) => {
  client.connection.on("parameterStatus", ({ parameterName, parameterValue }) => {
    if (parameterName === "lockstep.token") client.token = parameterValue;
  });
});

const writer = await writers.connect();
const reader = await readers.connect();
for (let orderId = 1; orderId <= 200; orderId++) {
  await writer.query({ ...INSERT_ORDER, values: [1, orderId, 2.5] });
  const usesToken = orderId % 2 === 0;
  if (usesToken) await reader.query("SELECT set_config('lockstep.session', $1, false)", [writer.token]);
  const { rows } = await (usesToken ? reader : latestReaders).query(SELECT_HISTORY, ["1", 1]);
  assert.deepEqual(rows, [{ order_id: String(orderId), total: "2.50" }]);
}

await assert.rejects(writer.query({ ...INSERT_ORDER, values: [1, 1, 0] }), {
  code: "23505",
  constraint: "orders_pkey",
});
await assert.rejects(writer.query({ ...INSERT_ORDER, values: [1, "abc", 0] }), { code: "22P02" });

const values = { list: [1, 2], document: { a: 1 }, at: new Date("2030-01-02T03:04:05Z"), bytes: Buffer.from([0, 255]) };
const echo = "SELECT $1::int[] AS list, $2::jsonb AS document, $3::timestamptz AS at, $4::bytea AS bytes";
assert.deepEqual((await reader.query(echo, Object.values(values))).rows, [values]);

const cursor = reader.query(new Cursor(SELECT_HISTORY, [1, 5]));
assert.deepEqual([(await cursor.read(3)).length, (await cursor.read(3)).length], [3, 2]);
await cursor.close();

writer.release();
reader.release();
await Promise.all([writers, readers, latestReaders].map((pool) => pool.end()));
