"""Exercises an S3 server with boto3. Usage: boto3_client.py ENDPOINT ACCESS_KEY SECRET_KEY"""

import io
import os
import sys

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError


def create_client():
    endpoint, access_key, secret_key = sys.argv[1:]
    return boto3.client(
        "s3",
        endpoint_url=endpoint,
        aws_access_key_id=access_key,
        aws_secret_access_key=secret_key,
        region_name="us-east-1",
        config=Config(s3={"addressing_style": "path"}, proxies={}),
    )


def select_trailer_checksum(params, **_):
    """Makes boto3 send an aws-chunked body, which by default it does only over HTTPS."""
    params["context"]["checksum"]["request_algorithm"]["in"] = "trailer"


def read_object(client, key, **options):
    return client.get_object(Bucket="bucket", Key=key, **options)["Body"].read()


def main():
    client = create_client()
    keys = sorted(["plain", "with space+plus", "päth/%41/&<>"])
    for key in keys:
        client.put_object(Bucket="bucket", Key=key, Body=key.encode(), IfNoneMatch="*")
        assert read_object(client, key) == key.encode()
    assert read_object(client, "plain", Range="bytes=1-2") == b"la"
    try:
        client.put_object(Bucket="bucket", Key="plain", Body=b"", IfNoneMatch="*")
        raise AssertionError("a create-only PUT replaced an object")
    except ClientError as error:
        assert error.response["Error"]["Code"] == "PreconditionFailed"
    for operation in ["list_objects_v2", "list_objects"]:
        paginator = client.get_paginator(operation)
        pages = paginator.paginate(Bucket="bucket", PaginationConfig={"PageSize": 2})
        assert [entry["Key"] for page in pages for entry in page["Contents"]] == keys

    data = os.urandom(20 << 20)
    client.upload_fileobj(io.BytesIO(data), "bucket", "multipart")
    downloaded = io.BytesIO()
    client.download_fileobj("bucket", "multipart", downloaded)
    assert downloaded.getvalue() == data

    chunking_client = create_client()
    chunking_client.meta.events.register("before-call.s3.PutObject", select_trailer_checksum)
    chunking_client.put_object(Bucket="bucket", Key="chunked", Body=data)
    assert read_object(client, "chunked") == data

    objects = [{"Key": key} for key in keys + ["multipart", "chunked"]]
    assert len(client.delete_objects(Bucket="bucket", Delete={"Objects": objects})["Deleted"]) == 5
    assert client.list_objects_v2(Bucket="bucket")["KeyCount"] == 0
    assert [bucket["Name"] for bucket in client.list_buckets()["Buckets"]] == ["bucket"]


if __name__ == "__main__":
    main()
