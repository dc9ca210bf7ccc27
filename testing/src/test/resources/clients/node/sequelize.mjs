// Runs Sequelize at its default settings, and prints what it reads.
import { DataTypes, Op, Sequelize } from "sequelize";

const sequelize = new Sequelize(process.argv[2], { logging: false });
const print = (value) => console.log(JSON.stringify(value));

await sequelize.createSchema("store");
const options = { schema: "store", timestamps: false };
const Shop = sequelize.define(
  "Shop",
  {
    name: { type: DataTypes.STRING(40), allowNull: false, comment: "As shown to buyers" },
    plan: { type: DataTypes.ENUM("free", "pro"), defaultValue: "free" },
    settings: DataTypes.JSONB,
    openedAt: DataTypes.DATE,
  },
  { ...options, indexes: [{ fields: ["name"] }] },
);
const Item = sequelize.define(
  "Item",
  {
    shopId: { type: DataTypes.INTEGER, primaryKey: true },
    code: { type: DataTypes.STRING, primaryKey: true },
    price: DataTypes.DECIMAL(8, 2),
    tags: DataTypes.ARRAY(DataTypes.TEXT),
  },
  options,
);
Shop.hasMany(Item, { foreignKey: "shopId", onDelete: "CASCADE" });
const Review = sequelize.define("Review", { code: { type: DataTypes.STRING, unique: true } }, options);
Shop.hasMany(Review);
await sequelize.sync({ force: true });

// A second run finds the tables, and adds the label.
Shop.getAttributes().plan.type.values.splice(1, 0, "plus");
await sequelize.sync();

const shop = await sequelize.transaction(async (transaction) => {
  const values = { name: "Émail", plan: "plus", settings: { color: "red" }, openedAt: "2024-03-05T10:00:00Z" };
  const created = await Shop.create(values, { transaction });
  const items = ["a", "b", "c"].map((code, index) => ({ shopId: created.id, code, price: index + 0.5, tags: [code] }));
  await Item.bulkCreate(items, { transaction });
  return created;
});
await Shop.create({ name: "Other" });
await Item.upsert({ shopId: shop.id, code: "a", price: 9 });
await Item.increment("price", { where: { shopId: shop.id, code: "b" } });

print(
  await Shop.findAll({
    include: Item,
    order: [
      ["plan", "DESC"],
      [Item, "code"],
    ],
    limit: 5,
  }),
);
print(await Shop.findAndCountAll({ where: { name: { [Op.iLike]: "émail" }, "settings.color": "red" } }));
print(await Item.sum("price", { where: { tags: { [Op.overlap]: ["b", "c"] } } }));
print(await Shop.create({ id: shop.id, name: "Duplicate" }).catch((error) => [error.name, error.fields]));

const queries = sequelize.getQueryInterface();
await queries.addColumn(Item.getTableName(), "stock", { type: DataTypes.INTEGER, defaultValue: 1 });
const columns = await queries.describeTable(Shop.getTableName());
columns.plan.special.sort();
print(Object.entries(columns).sort());
print((await queries.showIndex(Shop.getTableName())).map(({ name, unique, fields }) => [name, unique, fields]));
print((await queries.getForeignKeyReferencesForTable(Item.getTableName())).map((key) => key.referencedTableName));

await Review.bulkCreate(["x", "y"].map((code) => ({ code, ShopId: shop.id })));
print(await Review.create({ code: "x" }).catch((error) => [error.name, error.fields]));
await shop.destroy();
print(await Review.findAll({ order: ["code"] }));
print(await Item.count());
await sequelize.drop();
await sequelize.dropSchema("store");
await sequelize.close();
