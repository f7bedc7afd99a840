"""Reads `tests/modules/gamut` through SQLAlchemy and pandas. Usage: reflect.py URL"""

import contextlib
import datetime
import sys
import warnings

import pandas
import sqlalchemy

warnings.simplefilter("error", sqlalchemy.exc.SAWarning)
engine = sqlalchemy.create_engine(sys.argv[1])
inspector = sqlalchemy.inspect(engine)

assert {"piece", "sample"} <= set(inspector.get_table_names())
assert not inspector.has_table("tick") and inspector.get_view_names() == []
assert inspector.get_schema_names() == ["public"]
columns = [(it["name"], str(it["type"]), it["nullable"]) for it in inspector.get_columns("piece")]
assert columns[:3] == [("name", "TEXT", False), ("slot", "SMALLINT", True), ("tag", "BIGINT", False)], columns
assert inspector.get_pk_constraint("piece")["constrained_columns"] == ["name", "slot"]
indexes = [(it["column_names"], it["unique"]) for it in inspector.get_indexes("piece")]
assert indexes == [(["tag"], True), (["zone"], False)], indexes

metadata = sqlalchemy.MetaData()
metadata.reflect(engine)
piece, label, sample = (metadata.tables[it] for it in ["piece", "label", "sample"])
query = (
    sqlalchemy.select(label.c.text, sqlalchemy.func.avg(piece.c.worth).label("mean"))
    .join_from(piece, label, label.c.tag == piece.c.tag, isouter=True)
    .where(piece.c.worth * 2 > 15, piece.c.zone.in_([1, 2]))
    .group_by(label.c.text)
    .order_by("mean")
    .limit(5)
)
recent = sqlalchemy.select(sample.c.id).where(sample.c.time > datetime.datetime(2027, 1, 31, tzinfo=datetime.UTC))
with engine.connect() as connection, connection.begin_nested():
    assert connection.execute(query).all() == [("first", 10.0), (None, 25.0)]
    assert connection.execute(recent).all() == []

assert pandas.read_sql_table("label", engine, schema="public").to_dict("records") == [{"tag": 1, "text": "first"}]
frame = pandas.read_sql("SELECT zone, SUM(worth) AS worth FROM piece WHERE worth > %s GROUP BY zone", engine, params=(10,))
assert frame.to_dict("records") == [{"zone": 1, "worth": 50}]

# Only psycopg sends a list of rows before one Sync. The others make a transaction of each row, as with PostgreSQL.
if engine.driver == "psycopg":
    with engine.connect().execution_options(isolation_level="AUTOCOMMIT") as connection:
        with contextlib.suppress(sqlalchemy.exc.DataError):
            connection.execute(label.insert(), [{"tag": 2, "text": "new"}, {"tag": 1, "text": "taken"}])
        assert connection.execute(sqlalchemy.select(label.c.tag)).all() == [(1,)]
