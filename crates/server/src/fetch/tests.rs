//! Each test calls only a server that it has started on loopback.

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

use super::*;

/// Calls a server that sends `answer` and then waits. Also returns the head of the request.
async fn ask(
    call: impl FnOnce(&str) -> HttpRequest,
    answer: String,
    timeout: Duration,
) -> (Fetched, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let call = call(&format!(
        "http://{}/pay?n=1",
        listener.local_addr().unwrap()
    ));
    let (sender, heads) = std::sync::mpsc::channel();
    tokio::spawn(async move {
        let (mut stream, mut head) = (
            BufReader::new(listener.accept().await.unwrap().0),
            String::new(),
        );
        while stream.read_line(&mut head).await.unwrap() > 2 {}
        _ = sender.send(head);
        _ = stream.write_all(answer.as_bytes()).await;
        _ = stream.read_to_end(&mut Vec::new()).await;
    });
    let secrets = ["top secret".to_owned(), "top secret".to_owned()];
    let fetched = attempt(
        &client(&Trust::default(), true, timeout).unwrap(),
        &call,
        &secrets,
        Some("key-1"),
    )
    .await;
    (fetched, heads.try_recv().unwrap_or_default())
}

fn answer(head: &str, body: &str) -> String {
    format!(
        "HTTP/1.1 {head}\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    )
}

#[tokio::test]
async fn secrets_are_filled_in_on_the_way_out_and_blanked_on_the_way_back() {
    let call = |url: &str| {
        HttpRequest::get(url)
            .secret_header("authorization", "Bearer ", "pay")
            .secret_query("key", "pay")
            .header("accept-encoding", "gzip")
    };
    let echo = answer("401 No", "top secret, top+secret");

    let (Fetched::Answered(response, None), head) = ask(call, echo, ATTEMPT_TIMEOUT).await else {
        panic!()
    };

    assert!(head.contains("accept-encoding: identity") && !head.contains("gzip"));
    assert!(head.starts_with("GET /pay?n=1&key=top+secret "), "{head}");
    assert!(
        head.contains("authorization: Bearer top secret\r\n")
            && head.contains("idempotency-key: key-1\r\n")
    );
    assert_eq!(
        (response.status, &response.payload.body[..]),
        (401, &b"**********, **********"[..])
    );
}

#[tokio::test]
async fn a_redirect_is_an_answer_and_is_not_followed() {
    let (fetched, _) = ask(
        HttpRequest::get,
        answer("302 Found\r\nlocation: /other", ""),
        ATTEMPT_TIMEOUT,
    )
    .await;

    assert!(matches!(fetched, Fetched::Answered(it, _) if it.status == 302));
}

#[tokio::test]
async fn a_long_page_does_not_end_a_call_whose_failure_may_pass() {
    let long = answer("503 Later", &"x".repeat(MAX_BODY_BYTES + 1));

    let (fetched, _) = ask(HttpRequest::get, long, ATTEMPT_TIMEOUT).await;

    assert!(matches!(fetched, Fetched::Failed(_)), "{fetched:?}");
}

#[tokio::test]
async fn a_response_with_many_headers_is_an_answer() {
    let head = format!("200 OK{}", "\r\nx-note: a".repeat(110));

    let (fetched, _) = ask(HttpRequest::get, answer(&head, ""), ATTEMPT_TIMEOUT).await;

    assert!(matches!(fetched, Fetched::Answered(..)), "{fetched:?}");
}

#[tokio::test]
async fn too_long_an_answer_is_not_asked_for_again() {
    let long = answer("200 OK", &"x".repeat(MAX_BODY_BYTES + 1));

    assert!(matches!(
        ask(HttpRequest::get, long, ATTEMPT_TIMEOUT).await.0,
        Fetched::Hopeless(_)
    ));
}

#[tokio::test]
async fn a_host_that_hangs_fails_the_attempt_without_showing_its_query() {
    let call = |url: &str| HttpRequest::get(url).secret_query("key", "pay");

    let (fetched, _) = ask(call, String::new(), Duration::from_millis(100)).await;

    assert!(
        matches!(&fetched, Fetched::Failed(it) if it.contains("timed out") && !it.contains("secret")),
        "{fetched:?}"
    );
}

#[test]
fn a_module_cannot_smuggle_a_header_or_choose_another_host() {
    let call = || HttpRequest::get("http://pay.example/");
    for bad in [
        call().header("note", "a\r\nhost: b"),
        call().header("Host", "b"),
        HttpRequest::new("GET /x", "http://pay.example/"),
    ] {
        assert!(build(&bad, &[], None).is_err(), "{bad:?}");
    }
}

#[tokio::test]
async fn a_secret_that_fits_no_header_does_not_prove_that_no_attempt_has_left() {
    let client = client(&Trust::default(), true, ATTEMPT_TIMEOUT).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    let call = HttpRequest::post(&url).secret_header("authorization", "Bearer ", "pay");

    let fetched = attempt(&client, &call, &["two\nlines".to_owned()], None).await;

    assert!(matches!(fetched, Fetched::Hopeless(_)), "{fetched:?}");
}

#[tokio::test]
async fn a_post_with_no_body_says_its_length() {
    let (_, head) = ask(HttpRequest::post, answer("200 OK", ""), ATTEMPT_TIMEOUT).await;

    assert!(head.contains("content-length: 0\r\n"), "{head}");
}

#[tokio::test]
async fn a_service_may_name_the_date_on_which_to_ask_again() {
    let later = answer(
        "429 Later\r\nretry-after: Fri, 01 Jan 2100 00:00:00 GMT",
        "",
    );

    let (fetched, _) = ask(HttpRequest::get, later, ATTEMPT_TIMEOUT).await;

    assert!(matches!(fetched, Fetched::Answered(_, Some(wait)) if wait > ATTEMPT_TIMEOUT));
}
