import { serve } from "@hono/node-server";
import { Hono } from "hono";
import { getCookie, setCookie } from "hono/cookie";
import { html } from "hono/html";
import pg from "pg";

const CUSTOMER_ID = 1;
const INVALID_TOKEN = "22023";
const pool = new pg.Pool({ connectionString: process.env.DATABASE_URL });
pool.on("error", (error) => console.warn(`An idle connection failed: ${error.message}`));
// The pool does not listen to a borrowed connection. Its query fails too, so the event needs no handling.
pool.on("connect", (client) => client.on("error", () => {}));

/**
 * Runs `work` in the visitor's session, which is restored from the cookie and saved to it again.
 * @template T
 * @param {import("hono").Context} context
 * @param {(client: pg.PoolClient) => Promise<T>} work
 */
async function runAsVisitor(context, work) {
  const client = await pool.connect();
  let hasFailed = true;
  try {
    const token = getCookie(context, "token") ?? "";
    await client.query("SELECT set_config('lockstep.session', $1, false)", [token]).catch((error) => {
      if (error.code !== INVALID_TOKEN) throw error;
      return client.query("SET lockstep.session = ''");
    });
    const result = await work(client);
    const { rows } = await client.query("SHOW lockstep.token");
    setCookie(context, "token", rows[0]["lockstep.token"], { httpOnly: true, sameSite: "Lax" });
    hasFailed = false;
    return result;
  } finally {
    // After a failure the connection may be inside a transaction, so the pool discards it.
    client.release(hasFailed);
  }
}

/**
 * Orders the product, unless it was already ordered after `seenOrderId`, the newest order on the submitted page.
 * @param {pg.PoolClient} client @param {string} productId @param {string} seenOrderId
 */
async function placeOrder(client, productId, seenOrderId) {
  const [product] = (await client.query("SELECT * FROM products WHERE product_id = $1", [productId])).rows;
  if (!product) return false;
  await client.query("BEGIN");
  await client.query(
    "UPDATE customers SET order_count = order_count + 1, spent_cents = spent_cents + $2 WHERE customer_id = $1",
    [CUSTOMER_ID, product.price_cents],
  );
  // The update locked this customer, so no other checkout can add an order or take the same id.
  const repeated = await client.query(
    "SELECT 1 FROM orders WHERE customer_id = $1 AND order_id > $2 AND product_id = $3 LIMIT 1",
    [CUSTOMER_ID, seenOrderId, productId],
  );
  if (repeated.rows.length > 0) {
    await client.query("ROLLBACK");
    return true;
  }
  const newest = await client.query(
    "SELECT order_id + 1 AS next_id FROM orders WHERE customer_id = $1 ORDER BY order_id DESC LIMIT 1",
    [CUSTOMER_ID],
  );
  await client.query(
    "INSERT INTO orders (customer_id, order_id, product_id, seller_id, quantity, paid_cents) VALUES ($1, $2, $3, $4, 1, $5)",
    [CUSTOMER_ID, newest.rows[0]?.next_id ?? 1, productId, product.seller_id, product.price_cents],
  );
  await client.query("COMMIT");
  return true;
}

/** @param {pg.PoolClient} client */
async function renderPage(client) {
  const products = await client.query("SELECT * FROM product_page WHERE product_id IN (1, 2, 3) ORDER BY product_id");
  const orders = await client.query(
    "SELECT * FROM order_history WHERE customer_id = $1 ORDER BY order_id DESC LIMIT 10",
    [CUSTOMER_ID],
  );
  const seenOrderId = orders.rows[0]?.order_id ?? 0;
  const offers = products.rows.map(
    (product) => html`<form method="post" action="/buy/${product.product_id}/${seenOrderId}">
      <button>Buy</button> ${product.name}, ${(product.price_cents / 100).toFixed(2)}, ${product.units_sold} sold
    </form>`,
  );
  return html`<!doctype html>
    <title>Nestmarket</title>
    <h1>Nestmarket</h1>
    ${offers}
    <h2>Your ${orders.rows[0]?.order_count ?? 0} orders</h2>
    <ol>${orders.rows.map((order) => html`<li>${order.product_name}: ${order.status}</li>`)}</ol>`;
}

const app = new Hono();
app.get("/", async (context) => context.html(await runAsVisitor(context, renderPage)));
app.post("/buy/:productId{[0-9]+}/:seenOrderId{[0-9]+}", async (context) => {
  const { productId, seenOrderId } = context.req.param();
  const isPlaced = await runAsVisitor(context, (client) => placeOrder(client, productId, seenOrderId));
  return isPlaced ? context.redirect("/", 303) : context.notFound();
});
serve({ fetch: app.fetch, hostname: "127.0.0.1", port: Number(process.env.PORT ?? 3000) }, ({ port }) =>
  console.log(`http://127.0.0.1:${port}`),
);
