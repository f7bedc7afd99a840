//! Static data that is computed once, more memory than usual, and a table of 256 columns.

use std::hint::black_box;

use reprise_module::prelude::*;

reprise_module::resources!(memory_mib = 96, prepare_ms = 3000);

/// The sieve alone is more than a module usually has, and takes longer than the usual budget.
const SIEVED: usize = 33_000_000;

#[precomputed]
static PRIMES: Vec<u32> = sieve();

#[precomputed]
static LAST_PRIME: u32 = PRIMES[PRIMES.len() - 1];

fn sieve() -> Vec<u32> {
    let (mut is_prime, mut primes) = (vec![true; SIEVED], Vec::new());
    for number in 2..SIEVED {
        if is_prime[number] {
            primes.push(number as u32);
            (number..SIEVED)
                .step_by(number)
                .for_each(|it| is_prime[it] = false);
        }
    }
    primes
}

/// The prime at this place, or else the last that is known.
#[reducer]
pub fn prime(_: &mut Tx, place: u32) -> Result<u32> {
    Ok(*PRIMES.get(place as usize).unwrap_or(&LAST_PRIME))
}

/// Takes this much memory for the length of the call.
#[reducer]
pub fn borrow(_: &mut Tx, mebibytes: u32) -> Result {
    black_box(Vec::<u8>::with_capacity((mebibytes as usize) << 20));
    Ok(())
}

macro_rules! season {
    ($($day:ident)*) => {
        /// The tide on each of 255 days.
        #[table(public, index(last(d255)))]
        pub struct Season {
            #[key]
            id: u32,
            $($day: u32,)*
        }

        /// Adds a season with the same tide on every day.
        #[reducer]
        pub fn begin_season(tx: &mut Tx, id: u32, tide: u32) -> Result {
            Ok(tx.season().upsert(&Season { id, $($day: tide,)* })?)
        }
    };
}

season! {
    d1 d2 d3 d4 d5 d6 d7 d8 d9 d10 d11 d12 d13 d14 d15 d16 d17 d18
    d19 d20 d21 d22 d23 d24 d25 d26 d27 d28 d29 d30 d31 d32 d33 d34 d35 d36
    d37 d38 d39 d40 d41 d42 d43 d44 d45 d46 d47 d48 d49 d50 d51 d52 d53 d54
    d55 d56 d57 d58 d59 d60 d61 d62 d63 d64 d65 d66 d67 d68 d69 d70 d71 d72
    d73 d74 d75 d76 d77 d78 d79 d80 d81 d82 d83 d84 d85 d86 d87 d88 d89 d90
    d91 d92 d93 d94 d95 d96 d97 d98 d99 d100 d101 d102 d103 d104 d105 d106 d107 d108
    d109 d110 d111 d112 d113 d114 d115 d116 d117 d118 d119 d120 d121 d122 d123 d124 d125 d126
    d127 d128 d129 d130 d131 d132 d133 d134 d135 d136 d137 d138 d139 d140 d141 d142 d143 d144
    d145 d146 d147 d148 d149 d150 d151 d152 d153 d154 d155 d156 d157 d158 d159 d160 d161 d162
    d163 d164 d165 d166 d167 d168 d169 d170 d171 d172 d173 d174 d175 d176 d177 d178 d179 d180
    d181 d182 d183 d184 d185 d186 d187 d188 d189 d190 d191 d192 d193 d194 d195 d196 d197 d198
    d199 d200 d201 d202 d203 d204 d205 d206 d207 d208 d209 d210 d211 d212 d213 d214 d215 d216
    d217 d218 d219 d220 d221 d222 d223 d224 d225 d226 d227 d228 d229 d230 d231 d232 d233 d234
    d235 d236 d237 d238 d239 d240 d241 d242 d243 d244 d245 d246 d247 d248 d249 d250 d251 d252
    d253 d254 d255
}
