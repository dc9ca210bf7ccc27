"""Runs SQLAlchemy's ORM and reflection and Alembic's operations, and prints what they read."""

import enum
import sys

import sqlalchemy as sa
from alembic.autogenerate import compare_metadata
from alembic.migration import MigrationContext
from alembic.operations import Operations
from sqlalchemy import orm

SCHEMA = "billing"
Base = orm.declarative_base(metadata=sa.MetaData(schema=SCHEMA))


class Status(enum.Enum):
    open = 1
    closed = 2


class Account(Base):
    __tablename__ = "accounts"
    __table_args__ = {"comment": "One per buyer"}
    id = sa.Column(sa.Integer, primary_key=True)
    name = sa.Column(sa.String(40), nullable=False, index=True, comment="As on invoices")
    status = sa.Column(sa.Enum(Status, schema=SCHEMA), server_default="open")
    invoices = orm.relationship("Invoice", cascade="all, delete-orphan", order_by="Invoice.number")


class Invoice(Base):
    __tablename__ = "invoices"
    __table_args__ = (sa.UniqueConstraint("account_id", "reference"), sa.CheckConstraint("total > 0", name="positive"))
    account_id = sa.Column(sa.ForeignKey("accounts.id", ondelete="CASCADE"), primary_key=True)
    number = sa.Column(sa.BigInteger, sa.Identity(start=10), primary_key=True)
    reference = sa.Column(sa.Text)
    total = sa.Column(sa.Integer)


def print_reflection(connection: sa.engine.Connection) -> None:
    inspector = sa.inspect(connection)
    print(inspector.get_enums(SCHEMA))
    for table in sorted(inspector.get_table_names(SCHEMA)):
        print(table, inspector.get_table_comment(table, SCHEMA), inspector.get_pk_constraint(table, SCHEMA))
        print(inspector.get_columns(table, SCHEMA))
        print(inspector.get_foreign_keys(table, SCHEMA), inspector.get_unique_constraints(table, SCHEMA))
        print(inspector.get_indexes(table, SCHEMA), inspector.get_check_constraints(table, SCHEMA))


def print_differences(context: MigrationContext) -> None:
    print(sorted(difference[0] for difference in compare_metadata(context, Base.metadata)))


engine = sa.create_engine(sys.argv[1])
with engine.begin() as connection:
    connection.execute(sa.schema.CreateSchema(SCHEMA))
    Base.metadata.create_all(connection)
Base.metadata.create_all(engine)

with orm.Session(engine) as session:
    for name, status in [("Ann", Status.closed), ("Bob", None)]:
        session.add(Account(name=name, status=status, invoices=[Invoice(total=5), Invoice(total=7)]))
        session.commit()
    for account in session.query(Account).options(orm.joinedload(Account.invoices)).order_by(Account.status):
        print(account.id, account.name, account.status, [(row.number, row.total) for row in account.invoices])
    session.delete(session.query(Account).filter(Account.status == Status.closed).one())
    session.commit()
    print(session.query(sa.func.sum(Invoice.total)).scalar())

with engine.begin() as connection:
    print_reflection(connection)
    options = {
        "include_schemas": True,
        "include_name": lambda name, kind, _: kind != "schema" or name == SCHEMA,
        "compare_type": True,
    }
    context = MigrationContext.configure(connection, opts=options)
    print_differences(context)
    operations = Operations(context)
    operations.add_column("accounts", sa.Column("credit", sa.Integer, server_default="0"), schema=SCHEMA)
    operations.create_index("invoices_by_total", "invoices", ["total"], schema=SCHEMA)

with engine.begin() as connection:
    print_differences(MigrationContext.configure(connection, opts=options))
    Base.metadata.drop_all(connection)
    connection.execute(sa.schema.DropSchema(SCHEMA))
