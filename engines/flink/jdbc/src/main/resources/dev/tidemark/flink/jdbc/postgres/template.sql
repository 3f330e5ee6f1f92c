-- What each trial's database is copied from.
CREATE SCHEMA tidemark;
GRANT USAGE ON SCHEMA tidemark TO PUBLIC;

-- A job may call no function that could tell one execution of its seed from another. The server's refusal names the function.
DO $$
DECLARE
  each_one regprocedure;
BEGIN
  FOR each_one IN
    SELECT oid FROM pg_proc
    WHERE provolatile = 'v'
        AND proname !~ '^(nextval|currval|lastval|setval|setseed|random|random_normal|array_shuffle|array_sample|pg_prepared_xact)$'
        AND prorettype NOT IN ('trigger'::regtype, 'language_handler'::regtype)
      OR proname ~ '^(pg_stat_|pg_current_|txid_|mxid_|pg_show_all|pg_timezone_|pg_backend_pid$|pg_postmaster_|pg_conf_load|pg_cursor$|pg_prepared_statement$|version$)'
      OR proname = 'age' AND pronargs = 1
      OR proname = 'timezone' AND prorettype = 'timetz'::regtype AND provolatile = 's'
  LOOP
    EXECUTE format('REVOKE EXECUTE ON FUNCTION %s FROM PUBLIC', each_one);
  END LOOP;
END $$;
UPDATE pg_proc SET proname = 'real_' || proname, proacl = '{}'
  WHERE proname IN ('now', 'transaction_timestamp', 'statement_timestamp', 'clock_timestamp', 'gen_random_uuid', 'uuidv4');
REVOKE SELECT ON pg_prepared_xacts FROM PUBLIC;
GRANT SELECT (gid, owner, database) ON pg_prepared_xacts TO PUBLIC;
-- The other collations of the C library are those that this machine happens to have.
DELETE FROM pg_collation WHERE collprovider = 'c' AND collname NOT IN ('C', 'POSIX');

-- The simulator sets both times before a statement, and seeds random() for each connection.
CREATE FUNCTION tidemark.clock(setting text, places int) RETURNS timestamptz STABLE
  RETURN timestamptz 'epoch' + round(current_setting(setting)::numeric, places - 6) * interval '1 microsecond';
CREATE FUNCTION pg_catalog.now() RETURNS timestamptz STABLE RETURN tidemark.clock('tidemark.began', 6);
CREATE FUNCTION pg_catalog.transaction_timestamp() RETURNS timestamptz STABLE RETURN now();
CREATE FUNCTION pg_catalog.statement_timestamp() RETURNS timestamptz STABLE RETURN tidemark.clock('tidemark.now', 6);
CREATE FUNCTION pg_catalog.clock_timestamp() RETURNS timestamptz VOLATILE RETURN statement_timestamp();
CREATE FUNCTION tidemark.current_timestamp(places int = 6) RETURNS timestamptz STABLE RETURN tidemark.clock('tidemark.began', places);
CREATE FUNCTION tidemark.localtimestamp(places int = 6) RETURNS timestamp STABLE RETURN tidemark.current_timestamp(places)::timestamp;
CREATE FUNCTION tidemark.current_time(places int = 6) RETURNS timetz STABLE RETURN tidemark.current_timestamp(places)::timetz;
CREATE FUNCTION tidemark.localtime(places int = 6) RETURNS time STABLE RETURN tidemark.current_timestamp(places)::time;
CREATE FUNCTION tidemark.current_date() RETURNS date STABLE RETURN now()::date;
CREATE FUNCTION pg_catalog.gen_random_uuid() RETURNS uuid VOLATILE
  RETURN overlay(overlay(md5(random() || ' ' || random()) PLACING '4' FROM 13) PLACING '8' FROM 17)::uuid;
CREATE FUNCTION pg_catalog.uuidv4() RETURNS uuid VOLATILE RETURN gen_random_uuid();

CREATE FUNCTION tidemark.transaction_id() RETURNS xid8 LANGUAGE internal STABLE AS 'pg_current_xact_id';

-- A domain is read as its base type, and an array as its elements are.
CREATE FUNCTION tidemark.base_type(type oid) RETURNS name STABLE LANGUAGE sql AS $$
  SELECT CASE
    WHEN typtype = 'd' THEN tidemark.base_type(typbasetype)
    WHEN typcategory = 'A' THEN tidemark.base_type(typelem)
    ELSE typname END
  FROM pg_type WHERE oid = type
$$;

-- Has the one new table report each row that is proposed or changed, as a notice to the statement's client. Returns its shape.
-- The notice's hint is the row that was there, and its detail the new one.
CREATE FUNCTION tidemark.watch(number int) RETURNS json SECURITY DEFINER LANGUAGE plpgsql AS $watch$
DECLARE
  added regclass[] := ARRAY(
    SELECT oid FROM pg_class
    WHERE relkind IN ('r', 'p') AND NOT relispartition AND oid >= 16384
      AND oid NOT IN (SELECT tgrelid FROM pg_trigger WHERE tgname = '~tidemark'));
  it regclass := added[1];
  as_json text;
BEGIN
  IF cardinality(added) <> 1 THEN
    RAISE 'the statements must create exactly one table';
  END IF;
  -- A trigger does not see the values of generated columns.
  SELECT CASE WHEN bool_and(attgenerated = '') THEN 'to_json(<row>)'
      ELSE format('(SELECT to_json("<whole>") FROM (SELECT %s FROM (SELECT (<row>).*) given) "<whole>")',
        string_agg(
          CASE WHEN attgenerated = '' THEN quote_ident(attname)
            ELSE format('(%s)::%s AS %I', pg_get_expr(adbin, it), format_type(atttypid, atttypmod), attname) END,
          ', ' ORDER BY attnum))
      END
    INTO as_json
    FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
    WHERE attrelid = it AND attnum > 0 AND NOT attisdropped;
  EXECUTE format($make$
    CREATE FUNCTION tidemark.report_%1$s() RETURNS trigger LANGUAGE plpgsql AS $body$
    #variable_conflict use_column
    BEGIN
      RAISE INFO USING ERRCODE = 'TM001', MESSAGE = TG_WHEN || ' ' || TG_OP, TABLE = '%1$s', COLUMN = tidemark.transaction_id(),
        HINT = CASE WHEN TG_WHEN = 'BEFORE' OR TG_OP = 'INSERT' THEN '' ELSE %3$s::text END,
        DETAIL = CASE WHEN TG_OP = 'DELETE' THEN '' ELSE %4$s::text END;
      RETURN NEW;
    END $body$;
    CREATE TRIGGER "~tidemark" BEFORE INSERT OR UPDATE ON %2$s FOR EACH ROW EXECUTE FUNCTION tidemark.report_%1$s();
    CREATE TRIGGER " tidemark" AFTER INSERT OR UPDATE OR DELETE ON %2$s FOR EACH ROW EXECUTE FUNCTION tidemark.report_%1$s()
    $make$, number, it, replace(as_json, '<row>', 'OLD'), replace(as_json, '<row>', 'NEW'));
  RETURN json_build_object(
    'name', (SELECT relname FROM pg_class WHERE oid = it),
    'columns', (
      SELECT json_agg(json_build_object('name', attname, 'type', tidemark.base_type(atttypid), 'size', atttypmod) ORDER BY attnum)
      FROM pg_attribute WHERE attrelid = it AND attnum > 0 AND NOT attisdropped),
    -- Rows that are equal in the columns of an index's expression are equal in the expression.
    'keys', ARRAY(
      SELECT json_build_object('equalNulls', indnullsnotdistinct, 'columns', ARRAY(
        SELECT attname FROM pg_attribute
        WHERE attrelid = it
          AND (attnum = ANY (indkey[0:indnkeyatts - 1])
            OR indexprs IS NOT NULL AND attnum IN (SELECT refobjsubid FROM pg_depend WHERE objid = indexrelid AND refobjid = it))
        ORDER BY attnum))
      FROM pg_index WHERE indrelid = it AND indisunique ORDER BY indexrelid));
END $watch$;

-- Once all tables are there.
CREATE FUNCTION tidemark.seal() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS $seal$
DECLARE
  name text;
BEGIN
  -- A checkpoint leaves such a table's pages alone. A page that it held at the wrong moment would not be pruned.
  FOR name IN SELECT oid::regclass FROM pg_class WHERE relkind = 'r' AND relpersistence = 'p' AND oid >= 16384 ORDER BY oid DESC LOOP
    BEGIN
      EXECUTE format('ALTER TABLE %s SET UNLOGGED', name);
    EXCEPTION WHEN invalid_table_definition THEN
      RAISE 'a foreign key of % goes round in a circle, or to a later table, which is not simulated', name;
    END;
  END LOOP;
  FOR name IN SELECT pronamespace::regnamespace FROM pg_proc WHERE proname = 'uuid_generate_v4' LOOP
    EXECUTE format('CREATE OR REPLACE FUNCTION %s.uuid_generate_v4() RETURNS uuid VOLATILE RETURN pg_catalog.gen_random_uuid()', name);
  END LOOP;
  FOR name IN
    SELECT pg_proc.oid::regprocedure FROM pg_proc JOIN pg_language ON pg_language.oid = prolang
    WHERE pg_proc.oid >= 16384 AND lanname = 'c' AND provolatile = 'v'
  LOOP
    EXECUTE format('REVOKE EXECUTE ON FUNCTION %s FROM PUBLIC', name);
  END LOOP;
END $seal$;
