//! The game's rules, as the model has them.

use reprise_types::{Data, Identity, Moment};

use super::{Item, MAX_OFFERS, MAX_STEP, Model, Offer, Person, REACH, STARTING_GOLD};
use crate::lanternfall::action::Action;
use crate::lanternfall::map::{self, Chunk, Tile};
use crate::lanternfall::notes::{Deed, Visit};

/// The packed reply and the chunk where the change shows, or why not.
type Ruling = Result<(Vec<u8>, Chunk), &'static str>;

fn require(holds: bool, denial: &'static str) -> Result<(), &'static str> {
    holds.then_some(()).ok_or(denial)
}

impl Model {
    /// Every check comes before every change, so a denial leaves nothing to undo.
    pub(super) fn run(&mut self, deed: &Deed) -> Ruling {
        let caller = deed.visit;
        let tile = self.people.get(&caller).map(|person| person.tile);
        let here = tile.ok_or("not in the world");
        let ruling = match deed.action {
            Action::Enter(..) if here.is_ok() => Err("already here"),
            Action::Enter(identity, tile) => self.enter(caller, identity, tile),
            Action::Move(tile) => self.walk(caller, here?, tile),
            Action::Gather { vein } => self.gather(caller, here?, vein),
            Action::Craft => self.craft(caller, here?),
            Action::Offer { item, price } => self.offer(deed, here?, item, price),
            Action::Accept { offer } => here.and_then(|_| self.accept(caller, offer)),
            Action::Cancel { offer } => here.and_then(|_| self.cancel(caller, offer)),
            Action::Say => self.say(Chunk::of(here?)),
            Action::Enlist { .. } | Action::Donate(_) => unreachable!("it shows in no chunk"),
        };
        ruling.inspect(|_| self.person(caller).actions += 1)
    }

    /// Runs an action that concerns a guild, if this is one.
    pub(super) fn run_in_guild(&mut self, deed: &Deed) -> Option<Result<(), &'static str>> {
        let id = self
            .people
            .get(&deed.visit)
            .map(|it| it.id)
            .ok_or("not in the world");
        match deed.action {
            Action::Enlist { guild, rival } => {
                Some(id.and_then(|id| self.guilds.enlist(id, guild, rival)))
            }
            Action::Donate(gift) => Some(id.and_then(|id| self.guilds.donate(id, gift))),
            _ => None,
        }
    }

    fn enter(&mut self, caller: Visit, identity: Identity, tile: Tile) -> Ruling {
        self.ledger.players += 1;
        self.ledger.gold_minted += STARTING_GOLD;
        let person = Person {
            id: self.ledger.players,
            identity,
            gold: STARTING_GOLD,
            tile,
            ..Person::default()
        };
        self.people.insert(caller, person);
        self.place(Chunk::of(tile)).people.insert(caller);
        Ok((self.ledger.players.to_packed(), Chunk::of(tile)))
    }

    fn walk(&mut self, caller: Visit, from: Tile, to: Tile) -> Ruling {
        require(map::distance(from, to) <= MAX_STEP, "too far")?;
        self.person(caller).tile = to;
        if Chunk::of(from) != Chunk::of(to) {
            self.place(Chunk::of(from)).people.remove(&caller);
            self.place(Chunk::of(to)).people.insert(caller);
        }
        Ok((Vec::new(), Chunk::of(to)))
    }

    fn gather(&mut self, caller: Visit, here: Tile, vein: u64) -> Ruling {
        let there = map::vein_tile(vein);
        require(map::distance(here, there) <= REACH, "too far")?;
        let vein = self.vein_mut(vein);
        require(vein.ore_left > 0, "the vein is empty")?;

        vein.ore_left -= 1;
        vein.mined += 1;
        let vein = *vein;
        self.ledger.ore_gathered += 1;
        let miner = self.person(caller);
        miner.ore += 1;
        let haul = (miner.ore, vein.ore_left, vein.mined);
        Ok((haul.to_packed(), Chunk::of(there)))
    }

    fn craft(&mut self, caller: Visit, here: Tile) -> Ruling {
        let maker = self.person(caller);
        maker.ore = maker.ore.checked_sub(1).ok_or("no ore")?;
        maker.crafted += 1;
        maker.stowed += 1;
        let item = Item {
            holder: caller,
            brightness: maker.crafted,
            maker: caller,
        };

        self.ledger.ore_burned += 1;
        self.ledger.items_crafted += 1;
        self.items.insert(self.ledger.items_crafted, item);
        Ok((self.ledger.items_crafted.to_packed(), Chunk::of(here)))
    }

    fn offer(&mut self, deed: &Deed, here: Tile, item: u64, price: u64) -> Ruling {
        let (seller, chunk) = (deed.visit, Chunk::of(here));
        let is_held = (self.items.get(&item)).is_some_and(|item| item.holder == seller);
        let is_on_offer = self.people[&seller].offers.contains_key(&item);
        require(is_held && !is_on_offer, "not your item")?;
        let open = self.surely_open(seller, deed.settled);
        require(open < MAX_OFFERS, "too many offers")?;

        self.offers_made += 1;
        let id = self.offers_made;
        let offer = Offer {
            seller,
            item,
            price,
            chunk,
            sent: deed.sent,
        };
        self.offers.insert(id, offer);
        self.person(seller).offers.insert(item, id);
        self.person(seller).offered += 1;
        self.place(chunk).offers.insert(id);
        Ok((id.to_packed(), chunk))
    }

    fn surely_open(&self, seller: Visit, at: Moment) -> usize {
        let offers = self.people[&seller].offers.values();
        offers.filter(|id| !self.may_have_expired(**id, at)).count()
    }

    fn accept(&mut self, buyer: Visit, id: u64) -> Ruling {
        let offer = *self.offers.get(&id).ok_or("no such offer")?;
        require(offer.seller != buyer, "your own offer")?;
        require(self.person(buyer).gold >= offer.price, "not enough gold")?;

        self.person(buyer).gold -= offer.price;
        self.person(offer.seller).gold += offer.price - 1;
        self.ledger.gold_burned += 1;
        Ok(self.close(id, buyer))
    }

    fn cancel(&mut self, caller: Visit, id: u64) -> Ruling {
        let offer = self.offers.get(&id).ok_or("no such offer")?;
        require(offer.seller == caller, "not your offer")?;
        Ok(self.close(id, caller))
    }

    /// Ends an offer by giving its item to `holder`.
    pub(super) fn close(&mut self, id: u64, holder: Visit) -> (Vec<u8>, Chunk) {
        let offer = self.offers.remove(&id).expect("the offer is open");
        self.person(offer.seller).offers.remove(&offer.item);
        self.place(offer.chunk).offers.remove(&id);

        self.person(holder).stowed += 1;
        (self.items.entry(offer.item)).and_modify(|item| item.holder = holder);
        (offer.item.to_packed(), offer.chunk)
    }

    fn say(&mut self, chunk: Chunk) -> Ruling {
        self.place(chunk).chats += 1;
        Ok((Vec::new(), chunk))
    }
}
