//! The manual's samples of Rust modules, each page's beside the tables that it takes for granted.

#![allow(
    unused,
    unreachable_pub,
    clippy::all,
    reason = "a sample shows only what its page is about"
)]

mod readme {
    include!(concat!(env!("OUT_DIR"), "/readme.rs"));
}

mod modules {
    use reprise_testing::TestWorld;

    include!(concat!(env!("OUT_DIR"), "/modules.rs"));

    const ADA: Identity = Identity::OWNER;

    #[table]
    pub struct Note {
        #[key]
        #[auto]
        id: u64,
        text: String,
    }

    #[table(index(rank(level, points)))]
    pub struct Score {
        #[key]
        name: String,
        #[key]
        level: u32,
        points: u32,
        #[unique]
        ticket: u32,
    }

    #[table(index(place(x, y)))]
    pub struct Monster {
        #[key]
        id: u64,
        x: i32,
        y: i32,
    }

    #[table]
    pub struct Banned {
        #[key]
        who: Identity,
    }

    #[table]
    pub struct Hero {
        #[key]
        owner: Identity,
        stamina: u32,
    }

    #[table]
    pub struct Purse {
        #[key]
        owner: Identity,
        gold: u64,
    }
}

mod upgrades {
    use reprise_module::prelude::*;
    use reprise_testing::TestWorld;

    include!(concat!(env!("OUT_DIR"), "/upgrades.rs"));

    const ANN: Identity = Identity::OWNER;

    #[table]
    pub struct Vein {
        #[key]
        id: u64,
        chunk: u32,
        ore_left: u32,
    }
}

mod outside {
    use reprise_module::prelude::*;
    use reprise_module::{HttpRequest, Outcome, Payload, Response};

    include!(concat!(env!("OUT_DIR"), "/outside.rs"));

    #[derive(Data)]
    pub struct Traveller {
        gold: u64,
    }
}
