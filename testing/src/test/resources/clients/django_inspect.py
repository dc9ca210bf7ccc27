"""Prints the models that Django's inspectdb derives from the tables in the schema public."""

import sys
import urllib.parse

import django
from django.conf import settings
from django.core.management import call_command

url = urllib.parse.urlparse(sys.argv[1])
database = {
    "ENGINE": "django.db.backends.postgresql",
    "NAME": url.path.removeprefix("/"),
    "USER": url.username,
    "PASSWORD": url.password,
    "HOST": url.hostname,
    "PORT": url.port,
}
settings.configure(DATABASES={"default": database}, USE_TZ=True)
django.setup()
call_command("inspectdb")
