-- One Tarantool node. The lines put before this set `port`, `primary`, `accounts` and `opening`.

box.cfg {
    listen = '127.0.0.1:' .. port,
    work_dir = tostring(port),
    replication = port ~= primary and '127.0.0.1:' .. primary or nil,
    read_only = port ~= primary,
    wal_mode = 'fsync',
    checkpoint_interval = 0,
    -- The defaults would hold back most of the calls in flight, and log each slow one.
    -- Each call has a fiber, and Linux by default has mappings for only about 32,000 of those.
    net_msg_max = 16384,
    readahead = 1048576,
    too_long_threshold = 60,
    log_level = 3,
}

if port == primary then
    box.schema.space.create('account'):create_index('id', { type = 'hash' })
    box.begin()
    for id = 0, accounts - 1 do
        box.space.account:insert { id, opening }
    end
    box.commit()
    box.schema.user.grant('guest', 'super')
end

local account = box.space.account

function transfer(from, to, amount)
    assert(from ~= to and amount > 0, 'a bad transfer')
    local payer = assert(account:get(from), 'no such account')[2]
    local payee = assert(account:get(to), 'no such account')[2]
    assert(payer >= amount, 'not enough money')
    box.begin()
    account:replace { from, payer - amount }
    account:replace { to, payee + amount }
    box.commit()
end

function balances()
    local all = {}
    for id = 0, accounts - 1 do
        all[id + 1] = box.space.account:get(id)[2]
    end
    return table.concat(all, ' ')
end
