//! Names that collide with a language's words, or with the bindings' own. They only have to compile.

use reprise_module::prelude::*;

#[table(public, index(class(function, params)))]
struct World {
    #[key]
    world: u32,
    function: u32,
    params: u32,
    to_string: u32,
    keys: u32,
    value: Choice,
}

#[table(public)]
struct Tables {
    #[key]
    default: u8,
}

#[table(public, name = "from")]
struct Origin {
    #[key]
    row: u8,
}

#[event(public)]
struct Packing {
    task: Option<()>,
}

#[derive(Data)]
enum Choice {
    Value(u8),
    Packing(Packing),
    WorldValue,
}

#[reducer]
fn reducers(
    _tx: &mut Tx,
    new: Option<Choice>,
    client: Vec<u8>,
    r#in: (),
) -> Result<Option<Choice>> {
    _ = (client, r#in);
    Ok(new)
}

/// `dig` and `fish` both return this in a tuple, which each must have under a name of its own.
#[derive(Data, Default)]
struct Haul {
    finds: Vec<Find>,
    bait: Vec<Bait>,
}

/// It has the shape of a `Find`, and is another type.
#[derive(Data)]
struct Bait {
    weight: u16,
}

#[derive(Data)]
struct Find {
    weight: u16,
}

#[reducer]
fn dig(_tx: &mut Tx) -> Result<(Haul, u8)> {
    Ok(Default::default())
}

#[reducer]
fn fish(_tx: &mut Tx) -> Result<(Haul, u8)> {
    Ok(Default::default())
}

/// Its variants have both names that C# gives to a payload.
#[derive(Data)]
enum Cargo {
    Value(u32),
    Payload(u32),
}

/// Its key means something else to JavaScript, and a column is named as its class of columns is in C#.
#[table(public)]
struct Slot {
    #[key]
    __proto__: u32,
    slot_columns: Cargo,
}

/// This table and the next have one name in C#, and so have its two indexes.
#[table(public, name = "tier_1_1")]
struct LowTier {
    #[key]
    id: u8,
    #[index]
    slot_1: u8,
    #[index]
    slot1: u8,
}

#[table(public, name = "tier_11")]
struct HighTier {
    #[key]
    id: u8,
}

/// This reducer and the next have one name in C#.
#[reducer]
fn cast_1_2(_tx: &mut Tx, r#await: u8) -> Result<u8> {
    Ok(r#await)
}

#[reducer]
fn cast_12(_tx: &mut Tx, constructor: Option<u8>) -> Result<u8> {
    Ok(constructor.unwrap_or(12))
}

#[derive(reprise_module::Refusal)]
enum ShopError {
    SoldOut,
    TooPoor,
}

#[derive(reprise_module::Refusal)]
enum BidError {
    Closed,
    Outbid { by: u64, rival: String },
}

#[reducer]
fn haggle(_tx: &mut Tx, offer: u32) -> Result {
    let (by, rival) = (u64::MAX, "Zoë) #00".to_owned());
    match offer {
        2 => return Err(BidError::Closed.into()),
        3 => return Err(BidError::Outbid { by, rival }.into()),
        _ => {}
    }
    offer.checked_sub(1).ok_or(ShopError::TooPoor)?;
    Err(ShopError::SoldOut.into())
}
