//! An object store that is slow, or whose answers are not what they claim to be.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use reprise_archive::Bucket;

/// A store that answers every request with this page, after a pause.
fn answering(page: &'static str, pause: Duration) -> Arc<dyn Bucket> {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let variables = [
        (
            "AWS_ENDPOINT",
            format!("http://{}", listener.local_addr().unwrap()),
        ),
        ("AWS_ALLOW_HTTP", "true".into()),
        ("AWS_ACCESS_KEY_ID", "test".into()),
        ("AWS_SECRET_ACCESS_KEY", "test".into()),
    ];
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            BufReader::new(&stream)
                .lines()
                .map_while(Result::ok)
                .find(String::is_empty);
            let mut body = stream.try_clone().unwrap();
            std::thread::spawn(move || body.read_to_end(&mut Vec::new()));
            std::thread::sleep(pause);
            let head = "HTTP/1.1 200 OK\r\nETag: \"1\"\r\nConnection: close\r\nContent-Length";
            _ = write!(stream, "{head}: {}\r\n\r\n{page}", page.len());
        }
    });
    reprise_server::open_bucket_with("s3://backups/studio", &variables).unwrap()
}

#[test]
fn only_a_whole_listing_is_believed() {
    let lists = |page| answering(page, Duration::ZERO).files("log", "").is_ok();

    assert!(lists(
        "<?xml version=\"1.0\"?><ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"
    ));
    assert!(!lists("<Error><Code>InternalError</Code></Error>"));
    assert!(!lists("<html><body>Please wait</body></html>"));
    assert!(!lists(
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"
    ));
}

#[test]
fn a_large_upload_may_take_longer_than_a_small_request_may() {
    let bucket = answering("", Duration::from_secs(32));

    bucket.put("file", vec![0; 4 << 20].into()).unwrap();
}
