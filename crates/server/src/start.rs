//! Starts a node: takes its folder, recovers its log, opens its ports and gives out the threads.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use reprise_node::{Config, Node};
use reprise_os::fs::HeldFolder;
use reprise_os::process::raise_file_limit;
use reprise_sandbox::Runtime;
use reprise_wal::{Log, LogOptions, Mark, Owner, Recovered};

use crate::files::FileShares;
use crate::front::clients::GatewayPart;
use crate::front::http::Front;
use crate::front::metrics::Gauges;
use crate::limits;
use crate::peers::{Credentials, Network, ReplicatorPart};
use crate::runtime::code_cache::CodeCache;
use crate::runtime::cores::{Cores, headroom};
use crate::runtime::executors::Executors;
use crate::runtime::helpers::Helpers;
use crate::runtime::jobs::{Jobs, Readers};
use crate::runtime::pool::Pool;
use crate::runtime::reactor::Reactor;
use crate::runtime::router::{Addresses, Router};
use crate::runtime::shards::{Part, Shards};
use crate::runtime::supervisor::{Exit, Supervisor};
use crate::runtime::views::Views;
use crate::runtime::{clock, compiler, socket, stopwatch};
use crate::settings::{Settings, random};
use crate::storage::disk::{
    self, Ballast, CrumbFiles, DataFolder, Generation, MarkFile, mark_path,
};

/// Runs a node until it is told to stop by SIGTERM or SIGINT, or fails. Its threads are not joined:
/// the process should exit when this returns. Everything acknowledged is already durable.
pub fn run(settings: Settings) -> Result<Exit> {
    allow_many_files();
    let folder = take_over(|| DataFolder::lock(&settings.data))
        .with_context(|| format!("cannot use the data folder {}", settings.data.display()))?;
    let (data, folder) = (folder.held().clone(), Arc::new(folder));
    let generation = Generation::watch(&settings.restore_signs);
    let mark = lock_mark(&settings, &generation)?;
    let steady_clock_id = disk::steady_clock_id(generation.first());
    let (log, recovered) = open_log(&settings, folder.clone(), mark)?;
    let mut config = settings.config.clone();
    config.remembers_founding = settings.founding.exist();
    let crash_record = Arc::new(open_crash_record(&settings, &data, steady_clock_id)?);

    let (public, private) = (listen(settings.listen)?, listen(settings.peer_listen)?);
    let (clients, peers) = (settings.listen, settings.peer_listen);
    tracing::info!("listening for clients on {clients} and for peers on {peers}");

    let secret = config.auth.derive_key("reprise machine code 1");
    let runtime = compiler::runtime(Some(CodeCache::new(data.clone(), secret)))?;
    let node = Node::start(
        config,
        recovered,
        runtime.clone(),
        folder,
        crash_record.clone(),
        random()?,
        clock::now(),
    );
    let gauges = Gauges::new(
        node.metrics.clone(),
        &settings,
        generation.can_see_restores(),
    );
    let gauges = Arc::new(gauges);
    let (supervisor, reports) = Supervisor::new(gauges.clone(), &settings, data.clone());
    let ballast = Arc::new(Ballast::new(data.clone()));
    let addresses = start_threads(
        &settings,
        (node, runtime),
        (log, ballast.clone(), generation),
        private,
        supervisor,
        gauges.clone(),
    )?;

    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder
        .worker_threads(threads(limits::HTTP_THREADS))
        .thread_name("http");
    let tokio = builder.enable_all().build()?;
    let (metrics, is_always_fast) = (gauges.actors.clone(), settings.always_uses_huge_pages);
    tokio.spawn(async move {
        loop {
            tokio::time::sleep(limits::HEAP_REVIEW_INTERVAL).await;
            reprise_heap::set_fast(is_always_fast || metrics.heavy_copies.get() > 0);
        }
    });
    tokio.spawn(headroom::keep_measuring(addresses.waiting_writes.clone()));
    tokio.spawn(ballast.keep_filled());
    tokio.spawn(disk::keep_last_time(crash_record.clone(), data.clone()));
    tokio.spawn(disk::keep_leads(crash_record, data.clone()));
    tokio.spawn(disk::report_replacement(data, settings.data.clone()));
    tokio.block_on(async {
        let sockets = FileShares::of_process().clients;
        tracing::info!("the limit on open files allows {sockets} clients");
        let front = Front::new(addresses.clone(), gauges, &settings, sockets);
        let listener = tokio::net::TcpListener::from_std(public)?;
        (reports.supervise(front, listener, &addresses.replicator)).await
    })
}

fn lock_mark(settings: &Settings, generation: &Generation) -> Result<Option<MarkFile>> {
    let Config { cluster, node, .. } = settings.config;
    let mark = settings.mark_folder.as_ref().map(|marks| {
        take_over(|| MarkFile::lock(marks, cluster, node, generation.first()))
            .with_context(|| format!("cannot keep a mark in {}", marks.display()))
    });
    mark.transpose()
}

fn open_log(
    settings: &Settings,
    folder: Arc<DataFolder>,
    mark: Option<MarkFile>,
) -> Result<(Log, Recovered)> {
    let Config { cluster, node, .. } = settings.config;
    let mark = mark.map(|mark| Arc::new(mark) as Arc<dyn Mark>);
    let nonce = u64::from_le_bytes(random()?);
    let (owner, options) = (Owner { cluster, node }, LogOptions::new(nonce));
    let (log, recovered) = Log::open(folder, mark, owner, options)
        .with_context(|| format!("cannot open the log in {}", settings.data.display()))?;
    if let Some(damage) = &recovered.damage {
        tracing::error!("{damage}. This disk may be failing");
    }
    for name in log.others() {
        tracing::warn!("a segment that is no part of this log has been set aside as {name}");
    }
    Ok((log, recovered))
}

fn open_crash_record(
    settings: &Settings,
    data: &HeldFolder,
    steady_clock_id: Option<u64>,
) -> Result<CrumbFiles> {
    let Config { cluster, node, .. } = settings.config;
    let mark = (settings.mark_folder.as_ref()).map(|marks| mark_path(marks, cluster, node));
    CrumbFiles::open(data.path(), mark.as_deref(), steady_clock_id)
        .context("cannot read how the last run ended")
}

fn start_threads(
    settings: &Settings,
    (node, runtime): (Node, Arc<Runtime>),
    (log, ballast, generation): (Log, Arc<Ballast>, Generation),
    listener: TcpListener,
    supervisor: Supervisor,
    gauges: Arc<Gauges>,
) -> io::Result<Arc<Addresses>> {
    let pool = |name, threads| Pool::start(name, threads, limits::STACK_BYTES);
    let shared_pool = |name, threads| Pool::with_stand_ins(name, threads, limits::STACK_BYTES);
    let jobs = |name, width| pool(name, width + 1).map(|pool| Jobs::new(pool, width));
    let reactor = Reactor::new()?;
    let reactors = node.gateways.iter().map(|_| Reactor::new());
    let reactors = reactors.collect::<io::Result<Vec<_>>>()?;
    let cores = Cores::default();
    let job_width = threads(limits::JOB_THREADS);
    let job_pool = pool("job", job_width + 1)?;
    let addresses = Arc::new(Addresses {
        unsent: node.unsent,
        calendar: node.calendar,
        waiting_writes: node.waiting_writes,
        replicator: reactor.mailbox(),
        gateways: reactors.iter().map(Reactor::mailbox).collect(),
        sent: reactors.iter().map(|_| Arc::default()).collect(),
        executors: Executors::new(
            shared_pool("executor", threads(limits::EXECUTOR_THREADS))?,
            pool("directory", 1)?,
            cores.clone(),
        ),
        views: Views::new(
            node.view_actors.timed_by(stopwatch::thread_time),
            shared_pool("views", threads(limits::VIEW_THREADS))?,
            cores.clone(),
        ),
        replay: shared_pool("executor", 1)?,
        jobs: Jobs::new(job_pool.clone(), job_width),
        urgent_jobs: jobs("lanes", job_width)?,
        readers: Readers::new(job_width / limits::READER_THREADS_DIVISOR),
        token_reads: Jobs::new(job_pool, job_width),
        remote_jobs: match settings.config.archiving {
            Some(_) => jobs("archive", threads(limits::ARCHIVE_THREADS))?,
            None => Jobs::new(Pool::default(), 0),
        },
        compilations: Jobs::new(pool("compile", limits::COMPILATIONS)?, 1),
        supervisor: supervisor.clone(),
    });

    let ((writer, writes), mailbox) = (mpsc::channel(), reactor.mailbox());
    let scrubber = disk::Scrubber::start(&supervisor)?;
    let room = ballast.clone();
    supervisor.spawn("log", move || {
        disk::write_log(log, &room, &writes, &mailbox, &scrubber, &gauges.log)
    })?;

    let mut replicator = node.replicator;
    replicator.set_threads(helpers(&settings.config.tuning)?);
    let mut parts: Vec<Box<dyn Part>> = vec![Box::new(ReplicatorPart {
        replicator,
        network: Network::new(reactor, listener, credentials(settings))?,
        log: writer,
        ballast,
        router: Router::new(addresses.clone()),
        runtime,
        generation,
        events: Vec::new(),
        effects: Vec::new(),
    })];
    let gateways = node.gateways.into_iter().zip(reactors);
    for ((gateway, reactor), sent) in gateways.zip(addresses.sent.clone()) {
        let router = Router::new(addresses.clone());
        parts.push(Box::new(GatewayPart::new(gateway, reactor, router, sent)));
    }
    let on_failure = move |error: anyhow::Error| {
        supervisor.fail(error.context("the replicator or a gateway failed"))
    };
    Shards::start(parts, addresses.waiting_writes.clone(), cores, on_failure)?;
    Ok(addresses)
}

fn helpers(tuning: &reprise_node::Tuning) -> io::Result<Box<Helpers>> {
    Helpers::start(tuning.replicator_workers, tuning.events_per_thread == 1).map(Box::new)
}

fn credentials(settings: &Settings) -> Credentials {
    Credentials {
        cluster: settings.config.cluster,
        node: settings.config.node,
        secret: settings.config.auth.secret,
        other_secret: settings
            .config
            .auth
            .also_accepted
            .as_ref()
            .map(|it| it.secret),
        is_confined: settings.config.auth.is_confined(),
        tls: settings.defences.peer_tls.clone(),
    }
}

/// One for each core, within bounds.
pub(crate) fn threads((least, most): (usize, usize)) -> usize {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    cores.clamp(least, most)
}

fn listen(address: SocketAddr) -> Result<TcpListener> {
    take_over(|| socket::listen(address)).with_context(|| format!("cannot listen on {address}"))
}

/// A process that was just killed holds its locks and ports for a moment longer.
fn take_over<T>(attempt: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let give_up_at = Instant::now() + limits::TAKE_OVER_TIMEOUT;
    loop {
        match attempt() {
            Err(error)
                if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::AddrInUse)
                    && Instant::now() < give_up_at => {}
            result => return result,
        }
        thread::sleep(Duration::from_millis(10));
    }
}

/// Raises the soft limit on open files to the hard one, which is the operator's to set.
pub(crate) fn allow_many_files() {
    if let Err(error) = raise_file_limit() {
        tracing::warn!("cannot raise the limit on open files: {error}");
    }
}
