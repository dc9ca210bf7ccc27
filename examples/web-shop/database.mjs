import { getCookie, setCookie } from "hono/cookie";
import pg from "pg";

const INVALID_TOKEN = "22023";
/** A lost connection or unknown outcome, a failover, an overloaded or stopping node, or a view that lags on this node. */
const RETRYABLE_STATE = /^(08|40|53|57P|55P03)/;
const ROUND_COUNT = 2;

/** No node completed the request. Whether it has committed is unknown. */
export class UnavailableError extends Error {}

/** node-postgres takes only one host, so each host of the URL gets a pool. @param {string} url */
function createPools(url) {
  const [, prefix, hosts, suffix] = url.match(/^(\w+:\/\/(?:[^/]*@)?)([^/?]+)(.*)$/) ?? [];
  if (!hosts) throw new Error("DATABASE_URL must have the form postgresql://USER:PASSWORD@HOST:PORT,.../lockstep");
  return hosts.split(",").map((host) => {
    const pool = new pg.Pool({
      connectionString: prefix + host + suffix,
      connectionTimeoutMillis: 3000,
      query_timeout: 10_000,
    });
    pool.on("error", (error) => console.warn(`An idle connection to ${host} failed: ${error.message}`));
    // The pool does not listen to a borrowed connection. Its query fails too, so the event needs no handling.
    pool.on("connect", (client) => client.on("error", () => {}));
    return pool;
  });
}

const pools = createPools(process.env.DATABASE_URL ?? "");
let preferredIndex = 0;

/**
 * Runs `work` in the visitor's session, which is restored from the cookie and saved to it again. If a node fails,
 * `work` runs again on the next one, so it must be idempotent.
 * @template T
 * @param {import("hono").Context} context
 * @param {(client: pg.PoolClient) => Promise<T>} work
 */
export async function runAsVisitor(context, work) {
  const firstIndex = preferredIndex;
  for (let attempt = 0; attempt < ROUND_COUNT * pools.length; attempt++) {
    const index = (firstIndex + attempt) % pools.length;
    try {
      const result = await runInPool(pools[index], context, work);
      preferredIndex = index;
      return result;
    } catch (error) {
      // Socket errors and timeouts have no SQLSTATE.
      if (error instanceof pg.DatabaseError && !RETRYABLE_STATE.test(error.code ?? "")) throw error;
      console.warn(`A request to host ${index} of DATABASE_URL failed: ${error}`);
    }
  }
  throw new UnavailableError();
}

/**
 * @template T
 * @param {pg.Pool} pool
 * @param {import("hono").Context} context
 * @param {(client: pg.PoolClient) => Promise<T>} work
 */
async function runInPool(pool, context, work) {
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
