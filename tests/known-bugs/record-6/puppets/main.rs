//! Does what each line of its input says, and prints all that its clients are told. See ../puppets.py.

mod world;

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use reprise_client::{Cache, Config, Event, Verdict};
use reprise_types::Data;
use world::{Moved, World};

fn pairs(rows: impl IntoIterator<Item = (u32, u32)>) -> String {
    rows.into_iter().map(|(id, value)| format!("{id}:{value},")).collect()
}

fn result(cache: &Cache, sql: &str) -> String {
    pairs(cache.result(sql).map_or(Vec::new(), |it| it.rows().unwrap()))
}

/// The core numbers calls and other requests from 1, as the caller does.
fn listen(id: String, world: &World) {
    let (own, results, name) = (world.clone(), Vec::from_iter(std::env::args()), id.clone());
    world.on::<Moved>(move |change, _| println!("{name}\tevent\t{}", change.latest().n));
    world.observe(move |event, core| {
        let error = |it: &reprise_types::Error| format!("{:?}\t{}", it.code, it.message);
        let told = match event {
            Event::Connected { url, identity, .. } => format!("connected\t{url}\t{:032x}", identity.0),
            Event::Disconnected(it) => format!("disconnected\t{}", error(it)),
            Event::Waiting { .. } => return,
            Event::Updated { position, missed_events } => {
                let rows = String::from_iter(own.tables().purse.iter().map(|it| format!("{}:{}:{},", it.id, it.zone, it.gold)));
                let (named, sampled) = (result(core.cache(), &results[1]), result(core.cache(), &results[2]));
                let at = core.cache().result(&results[2]).and_then(|it| it.sampled_at()).unwrap_or_default();
                let time = core.clock().updated_at().unwrap_or_default();
                format!("update\t{}\t{}\t{rows}\t{named}\t{sampled}\t{}\t{}", position.0, u8::from(*missed_events), at.0, time.0)
            }
            Event::ViewChanged { request, result: Ok(_) } => format!("viewed\t{}", request.0),
            Event::Rows { request, result: Ok(found) } => {
                let rows = pairs(found.rows.iter().map(|it| Data::from_packed(it).unwrap()));
                format!("rows\t{}\t{}\t{rows}", request.0, found.position.0)
            }
            Event::ViewChanged { request, result: Err(it) } | Event::Rows { request, result: Err(it) } => {
                format!("refused\t{}\t{}", request.0, error(it))
            }
            Event::ViewLost(it) | Event::QueryLost { error: it, .. } => format!("lost\t{}", error(it)),
            Event::Settled { call, verdict } => {
                let (outcome, why) = match verdict {
                    Verdict::Committed { .. } => ("committed", "\t".into()),
                    Verdict::Failed { .. } => ("failed", "\t".into()),
                    Verdict::Refused(it) => ("refused", error(it)),
                    Verdict::Unknown(it) => ("unknown", error(it)),
                };
                let (position, value) = (verdict.position().unwrap_or_default().0, verdict.value::<u32>().unwrap_or(0));
                format!("verdict\t{}\t{outcome}\t{position}\t{value}\t{why}", call.0)
            }
            Event::Closed(it) => format!("closed\t{}", it.as_ref().map_or("\t".into(), error)),
        };
        println!("{id}\t{told}");
    });
}

fn main() {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let (_inside, worlds) = (runtime.enter(), Arc::new(Mutex::new(HashMap::<String, World>::new())));
    for line in std::io::stdin().lines() {
        let words = Vec::from_iter(line.unwrap().split('\t').map(String::from));
        let id = words[0].clone();
        if words[1] == "open" {
            let (worlds, name) = (worlds.clone(), id.clone());
            let mut config = Config::new(words[3].split(',')).on_waiting(move |_, wait| println!("{name}\twaiting\t{}", wait.as_millis()));
            (config.discover, config.timestamps) = (words[4] == "1", true);
            tokio::spawn(async move {
                match World::connect(config, &words[2]).await {
                    Ok(world) => {
                        listen(id.clone(), &world);
                        let identity = world.read(|core| core.identity()).await.unwrap().unwrap();
                        worlds.lock().unwrap().insert(id.clone(), world);
                        println!("{id}\tconnected\t\t{:032x}", identity.0);
                    }
                    Err(it) => println!("{id}\tclosed\t{:?}\t{}", it.code, it.message),
                }
            });
            continue;
        }
        let world = worlds.lock().unwrap()[&id].clone();
        let given = |place: usize| words[3 + place].parse::<u32>().unwrap();
        match &words[1][..] {
            "toil" => drop(world.reducers.toil(given(0))),
            "close" => drop(tokio::spawn(async move { world.close().await })),
            "view" => drop(world.set_view(words[3..].to_vec())),
            "query" => drop(world.query(&words[3])),
            _ => {
                let timed = (given(5) > 0).then(|| world.within(Duration::from_millis(given(5).into())));
                drop(timed.as_ref().unwrap_or(&world.reducers).act(given(0), given(1), given(2), given(3), given(4)));
            }
        }
    }
}
