-- Pages are left half empty, so that an update seldom touches the index.
CREATE TABLE account (id integer PRIMARY KEY, balance bigint NOT NULL) WITH (fillfactor = 50);

-- The lower account is locked first, so that two transfers cannot deadlock.
CREATE FUNCTION transfer(payer integer, payee integer, amount integer) RETURNS void AS $$
DECLARE
    side integer;
BEGIN
    IF payer = payee OR amount <= 0 THEN
        RAISE 'a bad transfer';
    END IF;
    FOREACH side IN ARRAY ARRAY[least(payer, payee), greatest(payer, payee)] LOOP
        UPDATE account SET balance = balance + CASE side WHEN payer THEN -amount ELSE amount END
        WHERE id = side AND (side = payee OR balance >= amount);
        IF NOT FOUND THEN
            RAISE 'no such account, or not enough money';
        END IF;
    END LOOP;
END
$$ LANGUAGE plpgsql;
