// Reads each acknowledged write through default pools. FreshPoolIT describes the arguments and the output.
import { existsSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import pg from "pg";

const WORKER_COUNT = 10;
const READS_PER_WRITE = 5;

const [firstId, minReadCount, stopFile, ...urls] = process.argv.slice(2);
// A pool reports the loss of an idle connection as an event.
const pools = urls.map((connectionString) => new pg.Pool({ connectionString }).on("error", () => {}));
let readCount = 0;
let staleCount = 0;

function choosePool() {
  return pools[Math.floor(Math.random() * pools.length)];
}

/** @param {number} id */
async function runWorker(id) {
  for (let version = 1; readCount < Number(minReadCount) || !existsSync(stopFile); version++) {
    try {
      await choosePool().query("UPDATE counters SET version = greatest(version, $1) WHERE id = $2", [version, id]);
      for (let i = 0; i < READS_PER_WRITE; i++) {
        const { rows } = await choosePool().query("SELECT version FROM versions WHERE id = $1", [id]);
        readCount++;
        if (Number(rows[0]?.version) !== version) staleCount++;
      }
    } catch (error) {
      if (error instanceof pg.DatabaseError && !/^(08|40|5)/.test(error.code ?? "")) throw error;
      await setTimeout(20);
    }
  }
}

await Promise.all(Array.from({ length: WORKER_COUNT }, (_, index) => runWorker(Number(firstId) + index)));
await Promise.all(pools.map((pool) => pool.end()));
console.log(`${staleCount} stale of ${readCount} reads`);
