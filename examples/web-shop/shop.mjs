import { randomInt } from "node:crypto";
import { serve } from "@hono/node-server";
import { Hono } from "hono";
import { html } from "hono/html";
import { runAsVisitor, UnavailableError } from "./database.mjs";

/** @typedef {import("pg").PoolClient} Client */

const CUSTOMER_ID = 1;
const RANDOM_ID_COUNT = 1_000_000;

/** Returns an id that sorts by time. Each form has its own, so that submitting one twice places one order. */
function createOrderId() {
  return BigInt(Date.now()) * BigInt(RANDOM_ID_COUNT) + BigInt(randomInt(RANDOM_ID_COUNT));
}

/**
 * Places the order, unless it exists or the product no longer costs `shownCents`.
 * @param {Client} client @param {{productId: string, orderId: string, shownCents: string}} form
 * @returns {Promise<"placed" | "repriced" | "unknown product">}
 */
async function placeOrder(client, { productId, orderId, shownCents }) {
  const [product] = (await client.query("SELECT * FROM products WHERE product_id = $1", [productId])).rows;
  if (!product) return "unknown product";
  await client.query("BEGIN");
  const inserted = await client.query(
    `INSERT INTO orders (customer_id, order_id, product_id, seller_id, quantity, paid_cents)
     VALUES ($1, $2, $3, $4, 1, $5) ON CONFLICT DO NOTHING`,
    [CUSTOMER_ID, orderId, productId, product.seller_id, shownCents],
  );
  if (inserted.rowCount === 1) {
    // Only a new order is checked, because a repeated one was placed at the price of its time.
    if (product.price_cents !== shownCents) {
      await client.query("ROLLBACK");
      return "repriced";
    }
    await client.query(
      "UPDATE customers SET order_count = order_count + 1, spent_cents = spent_cents + $2 WHERE customer_id = $1",
      [CUSTOMER_ID, shownCents],
    );
  }
  await client.query("COMMIT");
  return "placed";
}

/** @param {Client} client */
async function renderOffers(client) {
  const products = await client.query("SELECT * FROM product_page WHERE product_id IN (1, 2, 3) ORDER BY product_id");
  return products.rows.map(
    (product) => html`<form method="post" action="/buy/${product.product_id}/${product.price_cents}/${createOrderId()}">
      <button>Buy</button> ${product.name}, ${(product.price_cents / 100).toFixed(2)}, ${product.units_sold} sold
    </form>`,
  );
}

/** @param {Client} client */
async function renderOrders(client) {
  const orders = await client.query(
    "SELECT * FROM order_history WHERE customer_id = $1 ORDER BY order_id DESC LIMIT 10",
    [CUSTOMER_ID],
  );
  return html`<h2>Your ${orders.rows[0]?.order_count ?? 0} orders</h2>
    <ol>${orders.rows.map((order) => html`<li>${order.product_name}: ${order.status}</li>`)}</ol>`;
}

/** @param {import("hono").Context} context @param {unknown[]} parts @param {200 | 409 | 503} status */
function sendPage(context, parts, status = 200) {
  // A page from the browser's cache would have order ids that are already used.
  context.header("Cache-Control", "no-store");
  return context.html(html`<!doctype html><title>Nestmarket</title><h1>Nestmarket</h1>${parts}`, status);
}

const SHOP_LINK = html`<a href="/">Back to the shop</a>`;
const app = new Hono();
app.get("/", async (context) =>
  sendPage(
    context,
    await runAsVisitor(context, async (client) => [await renderOffers(client), await renderOrders(client)]),
  ),
);
// This page has no form, so the second click of a slow double click cannot buy again.
app.get("/orders", async (context) =>
  sendPage(context, [html`<p>Thank you for your order.</p>`, await runAsVisitor(context, renderOrders), SHOP_LINK]),
);
app.post("/buy/:productId{[0-9]{1,18}}/:shownCents{[0-9]{1,18}}/:orderId{[1-8][0-9]{18}}", async (context) => {
  const outcome = await runAsVisitor(context, (client) => placeOrder(client, context.req.param()));
  if (outcome === "repriced") {
    return sendPage(context, [html`<p>The price has changed, so nothing was ordered.</p>`, SHOP_LINK], 409);
  }
  return outcome === "placed" ? context.redirect("/orders", 303) : context.notFound();
});
app.onError((error, context) => {
  if (error instanceof UnavailableError) {
    return sendPage(context, [html`<p>The shop is unavailable. Reload this page; it never orders twice.</p>`], 503);
  }
  console.error(error);
  return context.text("Internal Server Error", 500);
});
serve({ fetch: app.fetch, hostname: "127.0.0.1", port: Number(process.env.PORT ?? 3000) }, ({ port }) =>
  console.log(`http://127.0.0.1:${port}`),
);
