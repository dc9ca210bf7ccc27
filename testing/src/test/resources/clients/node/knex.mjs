// Runs Knex's migrations and queries, and prints what it reads.
import createKnex from "knex";

const migrations = {
  "1_authors": {
    up: (knex) =>
      knex.schema.createTable("authors", (table) => {
        table.increments();
        table.string("name", 50).notNullable().index().comment("Full name");
        table.enu("rank", ["novice", "expert"], { useNative: true, enumName: "author_rank" }).defaultTo("novice");
        table.enu("state", ["active", "retired"]);
        table.json("profile");
        table.comment("People who write");
      }),
    down: (knex) => knex.schema.dropTable("authors").raw("DROP TYPE author_rank"),
  },
  "2_books": {
    up: (knex) =>
      knex.schema
        .createTable("books", (table) => {
          table.integer("author_id").references("authors.id").onDelete("CASCADE");
          table.string("title");
          table.primary(["author_id", "title"]);
        })
        .alterTable("authors", (table) => table.integer("age").defaultTo(30)),
    down: (knex) => knex.schema.dropTable("books").alterTable("authors", (table) => table.dropColumn("age")),
  },
};
const migrationSource = {
  getMigrations: async () => Object.keys(migrations),
  getMigrationName: (name) => name,
  getMigration: async (name) => migrations[name],
};

const knex = createKnex({
  client: "pg",
  connection: process.argv[2],
  searchPath: ["library", "public"],
  migrations: { migrationSource },
});
const print = (value) => console.log(JSON.stringify(value));

await knex.schema.createSchemaIfNotExists("library");
print(await knex.migrate.latest());
print(await knex.migrate.latest());
print([await knex.schema.hasTable("books"), await knex.schema.hasColumn("authors", "age")]);
print(Object.entries(await knex("authors").columnInfo()).sort());

await knex.transaction(async (transaction) => {
  const [author] = await transaction("authors").insert({ name: "Ann", profile: { city: "Oslo" } }, ["id", "rank"]);
  await transaction("books").insert(["One", "Two"].map((title) => ({ author_id: author.id, title })));
  print(author);
});
await knex("authors").insert({ id: 1, name: "Ann", rank: "expert" }).onConflict("id").merge();
print(
  await knex("authors")
    .join("books", "id", "author_id")
    .whereIn("rank", ["expert"])
    .whereRaw("profile ->> 'city' = ?", "Oslo")
    .groupBy("id")
    .select("name", knex.raw("json_agg(books ORDER BY title) AS books")),
);

print(await knex.migrate.rollback(undefined, true));
await knex.schema.dropSchema("library", true);
await knex.destroy();
