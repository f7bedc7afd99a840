//! The HTTP client under `object_store`, which mends two of that library's defaults.
//!
//! It takes any answer with the status 200 for a listing, and one that it cannot read for an empty or a last page.
//! But a listing is all the index that an archive has. It also gives up on a request after a fixed time, however well
//! that advances, so a thin link could never carry a large file.

use std::time::Duration;

use futures_util::future::BoxFuture;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use serde::Deserialize;

use crate::limits::{ARCHIVE_SILENCE_TIMEOUT, LEAST_UPLOAD_BYTES_PER_S};

#[derive(Debug)]
pub(super) struct Connector;

#[derive(Debug)]
struct Transport {
    /// It gives up when nothing comes for a while.
    reading: HttpClient,
    /// It never gives up by itself, since nothing comes while a file is being sent.
    writing: HttpClient,
}

/// The only document that answers a request for a listing.
#[derive(Deserialize)]
#[serde(rename_all_fields = "PascalCase")]
enum Page {
    ListBucketResult {
        #[serde(default)]
        is_truncated: bool,
        #[serde(default)]
        next_continuation_token: String,
    },
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let (connector, options) = (
            ReqwestConnector::default(),
            options.clone().with_timeout_disabled(),
        );
        Ok(HttpClient::new(Transport {
            writing: connector.connect(&options)?,
            reading: connector.connect(&options.with_read_timeout(ARCHIVE_SILENCE_TIMEOUT))?,
        }))
    }
}

impl HttpService for Transport {
    fn call<'own, 'call>(
        &'own self,
        request: HttpRequest,
    ) -> BoxFuture<'call, Result<HttpResponse, HttpError>>
    where
        'own: 'call,
    {
        // The library's `is_empty` has it the wrong way round for a file.
        match request.body().content_length() {
            0 => Box::pin(self.read(request)),
            _ => Box::pin(self.write(request)),
        }
    }
}

impl Transport {
    async fn read(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let query = request.uri().query().unwrap_or_default();
        let is_listing = query.split('&').any(|it| it == "list-type=2");
        let response = self.reading.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let page = body.bytes().await?;
        // An error of this kind has the request repeated.
        check_page(&page)
            .map_err(|it| HttpError::new(HttpErrorKind::Interrupted, std::io::Error::other(it)))?;
        Ok(HttpResponse::from_parts(head, page.into()))
    }

    async fn write(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let timeout = upload_timeout(request.body().content_length());
        let exchange = async {
            let (head, body) = self.writing.execute(request).await?.into_parts();
            Ok(HttpResponse::from_parts(head, body.bytes().await?.into()))
        };
        let outcome = tokio::time::timeout(timeout, exchange).await;
        outcome.map_err(|it| HttpError::new(HttpErrorKind::Timeout, it))?
    }
}

fn upload_timeout(bytes: usize) -> Duration {
    ARCHIVE_SILENCE_TIMEOUT + Duration::from_secs(bytes as u64 / LEAST_UPLOAD_BYTES_PER_S)
}

fn check_page(page: &[u8]) -> Result<(), String> {
    match quick_xml::de::from_reader(page) {
        Ok(Page::ListBucketResult {
            is_truncated: true,
            next_continuation_token,
        }) if next_continuation_token.is_empty() => {
            Err("the store cuts a listing short, and does not say how to go on".to_owned())
        }
        Ok(_) => Ok(()),
        Err(error) => Err(format!("the store's answer is no listing: {error}")),
    }
}
