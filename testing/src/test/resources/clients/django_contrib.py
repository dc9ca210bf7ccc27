"""Migrates Django's contrib apps at their default settings, uses them, migrates them back, and prints what it reads."""

import sys
import types
import urllib.parse

import django
from django.conf import settings
from django.core.management import call_command

APP_NAMES = "contenttypes auth admin sessions messages sites flatpages redirects".split()

url = urllib.parse.urlparse(sys.argv[1])
database = {
    "ENGINE": "django.db.backends.postgresql",
    "NAME": url.path.removeprefix("/"),
    "USER": url.username,
    "PASSWORD": url.password,
    "HOST": url.hostname,
    "PORT": url.port,
}
context_processors = [
    "django.template.context_processors.request",
    "django.contrib.auth.context_processors.auth",
    "django.contrib.messages.context_processors.messages",
]
settings.configure(
    DATABASES={"default": database},
    INSTALLED_APPS=[f"django.contrib.{name}" for name in APP_NAMES],
    MIDDLEWARE=[
        "django.contrib.sessions.middleware.SessionMiddleware",
        "django.contrib.auth.middleware.AuthenticationMiddleware",
        "django.contrib.messages.middleware.MessageMiddleware",
    ],
    TEMPLATES=[
        {
            "BACKEND": "django.template.backends.django.DjangoTemplates",
            "APP_DIRS": True,
            "OPTIONS": {"context_processors": context_processors},
        }
    ],
    ALLOWED_HOSTS=["testserver"],
    ROOT_URLCONF="urls",
    SECRET_KEY="example",
    SITE_ID=1,
    STATIC_URL="/static/",
    USE_TZ=True,
)
django.setup()

from django.contrib import admin
from django.contrib.admin.models import LogEntry
from django.contrib.auth.models import Group, Permission, User
from django.contrib.sessions.models import Session
from django.db import IntegrityError, connection, transaction
from django.db.models import Count
from django.test import Client
from django.urls import path

sys.modules["urls"] = types.ModuleType("urls")
sys.modules["urls"].urlpatterns = [path("admin/", admin.site.urls)]

call_command("migrate")
call_command("migrate")
User.objects.create_superuser("root", "root@example.com", "example-password")
editors, _ = Group.objects.get_or_create(name="editors")
editors.permissions.set(Permission.objects.filter(codename__endswith="_flatpage"))
users = User.objects.bulk_create(User(username=name) for name in ["Émile", "ann", "bo"])
editors.user_set.add(*users)
print(sorted(User.objects.get(username__iexact="émile").get_all_permissions()))
print(list(Group.objects.annotate(size=Count("user")).values_list("name", "size")))

try:
    User.objects.create(username="ann")
except IntegrityError as error:
    print(type(error.__cause__).__name__)
try:
    with transaction.atomic():
        User.groups.through.objects.create(user_id=999, group=editors)
        print("a missing parent fails only the commit")
except IntegrityError as error:
    print(type(error.__cause__).__name__)

client = Client()
print(client.login(username="root", password="example-password"))
for page in ["", "auth/user/", "auth/user/?q=an", "auth/user/1/change/", "auth/group/"]:
    print(page, client.get(f"/admin/{page}").status_code)
page_form = {"url": "/about/", "title": "About", "sites": [1]}
print(client.post("/admin/flatpages/flatpage/add/", page_form).status_code)
print(client.post(f"/admin/auth/user/{users[1].pk}/delete/", {"post": "yes"}).status_code)
print(list(LogEntry.objects.order_by("id").values_list("object_repr", "action_flag")))
print(Session.objects.count(), User.objects.get(username="root").delete()[0])
print(list(User.objects.order_by("username").values_list("username", "groups__name")))
call_command("clearsessions")
call_command("flush", interactive=False)
print(User.objects.create(username="first").pk, User.objects.count())

for name in reversed(APP_NAMES):
    if name != "messages":
        call_command("migrate", name, "zero")
print(connection.introspection.table_names())
connection.cursor().execute("DROP TABLE django_migrations")
